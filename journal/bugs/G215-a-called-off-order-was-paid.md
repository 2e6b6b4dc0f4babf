# G215. An order that was called off was paid when it was repeated

**Found by.** A tester of the gateway.

**How it showed.** It got 402, the store was lost, and the repetition got 200.

**Cause.** A void does not say whose sequence it took.

**Fix.** When a void takes an order's sequence, the gateway signs the order again with its tag and a deadline long past. It reports the call-off only once the ledger has refused that as late.

**Test.** `gateway::forgetting::an_order_that_was_called_off_stays_so_when_the_store_goes_back_or_is_lost`.
The tester's script expects 402 from a gateway whose key was replaced, and which therefore cannot sign the call-off. A copy that restarts it with the new key after the void shows the bug in 02233261, and passes now. A call-off that 02233261 reported is still in its store alone.

**Cost.** A call-off takes one more entry, and a gateway that can sign. Its `position`, `sequence` and receipt are that entry's.
