# 363. V11: one failed read of the position let a stale balance through

Another break of the fix for G7.

**How it showed.** The new sweep of system calls failed the first `open` of `epochal.seen`. The command printed a balance from before the last receipt.

**Cause.** That failure was ignored, on the assumption that it would recur when the position was saved.

**Fix.** The session remembers it, and a read fails on it.

**Test.** `no_read_is_older_than_a_receipt_whichever_system_calls_fail`.

**Cost.** None.
