# Q605. A return with a bad `reason` got 400, and had sent its proof

**Found by** a tester of the gateway.

**How it showed.** The log grew by an entry for each such call. No money moved.

**Cause.** The request's form was checked only when it was signed, and so after the proof. The fix of [G509](G509-a-return-that-got-400.md) had missed that.

**Fix.** It is checked before the proof too.

**Test.** `a_return_that_is_in_doubt_or_malformed_sends_no_proof`.

**Cost.** None.
