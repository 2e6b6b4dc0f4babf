# G5022. A batch got 404 just after its caller hung up, and was then paid (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** With one gateway and no fault, a caller sent 10,000 payments, hung up 2 to 20 ms later, and looked a key up. It got 404, and the batch was paid.

**Cause.** The handler did not yield while it prepared the batch, so the server had not seen the closed connection. The look-up found no flight yet, and the batch was then signed for a call that still counted as waiting.

**Fix.** After it has taken the sequence and the position, the gateway asks the kernel whether the connection is open. It does the same after it has taken the journal's lock. [3430](../3430-asking-the-connection.md) has the design.

**Cost.** One system call for each request that is signed over HTTP/1, and two with a turn of the call's task over HTTP/2. No round trip, and nothing of the store.

**Test.** `a_batch_whose_caller_has_hung_up_is_not_paid_after_its_404`, the tests of `presence.rs`, and the model's `SignsUnheard` and `StoresUnheard`.

**A wrong guess.** The report had a look-up wait for every call that its gateway has begun to read. That is not needed: a call that boards after the look-up began is asked later still, and so is seen to have ended.
