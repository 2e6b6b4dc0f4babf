# 285. V6: a Python outbox paid again if it could not look at a stored request

**How it showed.** With a stored request's file made unreadable, by a link to itself, the key was signed and paid a second time.

**Cause.** `Path.exists` gives false for several errors, and from Python 3.14 for all of them, a failing disk's included.

**Fix.** Only "no such file" means that the key is unused, as in the other SDKs.

**Test.** `test_a_stored_request_that_cannot_be_read_is_not_signed_again`.

**Cost.** None.
