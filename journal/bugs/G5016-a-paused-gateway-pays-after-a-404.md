# G5016. A paused gateway paid a batch after a sibling's 404 (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** A gateway was paused while it prepared a batch. The caller hung up, and got 404 at the sibling. The first gateway resumed, and paid.

**Cause.** It took a position or a block from after the probe, for a call whose end it had yet to notice.

**Fix.** That of [G5022](G5022-a-404-just-after-a-hang-up.md). Yielding once would not do, since the runtime may not have polled its sockets by then. The model showed the same hole in the write to the journal, which no report had.

**Cost.** As for G5022.

**Test.** `a_batch_whose_caller_has_hung_up_is_not_paid_after_its_404`, the tests of `presence.rs`, and the model's `SignsUnheard` and `StoresUnheard`.
