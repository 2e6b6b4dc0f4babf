# E214. An order that was called off was paid after a restore, with no call

**Found by.** A tester who followed others' leads.

**How it showed.** The backup had the order as pending under a fenced sequence. It had since been signed again and voided, and the sweep signed it a third time.

**Cause.** A void does not say whose sequence it took.

**Fix.** When a void takes an order's sequence, the gateway signs the order again with its tag and a deadline long past. It reports the call-off only once the ledger has refused that as late. A pending order of 02233261 with a later void of that time is kept, and gets 409.

**Test.** `gateway::forgetting::an_order_that_was_called_off_stays_so_when_the_store_goes_back_or_is_lost`, and
`gateway::untagged::an_old_pending_order_that_may_have_been_called_off_is_kept_and_waits_for_its_callers_word`.
The tester's script expects 402 from a gateway whose key was replaced, and which therefore cannot sign the call-off. A copy that restarts it with the new key after the void shows the bug in 02233261, and passes now.

**Cost.** A call-off takes one more entry, and a gateway that can sign. Its `position`, `sequence` and receipt are that entry's.
