# K201. A call-off left no trace in the log

**Found by.** The project's own documents admitted it, and a review of them listed it.

**How it showed.** The guide said that a forgotten order which was called off is carried out anew.

**Cause.** It is that of [G215](G215-a-called-off-order-was-paid.md).

**Fix.** When a void takes an order's sequence, the gateway signs the order again with its tag and a deadline long past. It reports the call-off only once the ledger has refused that as late.

**Test.** `gateway::forgetting::an_order_that_was_called_off_stays_so_when_the_store_goes_back_or_is_lost`.

**Cost.** A call-off takes one more entry, and a gateway that can sign. Its `position`, `sequence` and receipt are that entry's.
