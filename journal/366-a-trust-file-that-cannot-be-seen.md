# 366. V14: a trust file that could not be looked at was taken for none

A sibling of [V6](285-an-unreadable-request.md).

**How it showed.** With the trust file made unreadable, the command and the Python SDK started again from the profile's digest. That forgets a conflict, and every close since.

**Cause.** `exists` gives false for any error. The Java SDK never had the fault, and the Rust SDK leaves this to its caller.

**Fix.** Only "no such file" means that there is none.

**Tests.** `a_trust_file_that_cannot_be_looked_at_is_not_taken_for_none`, and its like in Python.

**Cost.** None.
