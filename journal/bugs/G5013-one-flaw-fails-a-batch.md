# G5013. One mistyped field failed a whole batch (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** A payment with a number for its amount had the call get 400, and none was paid.

**Cause.** The batch was decoded in one step.

**Fix.** If that step fails, each payment is decoded by itself, and gets its own 400.

**Cost.** None for a batch with no such flaw.

**Test.** `a_payment_that_cannot_be_read_fails_alone_and_a_batch_that_cannot_fails_whole`.
