# L5008. One rebuilding validator had a pending order called off (fixed)

**Found by** a tester of the limits, in release 0.4.0.

**How it showed.** A sibling's fence had voided the order's sequence. The only validator that answered lacked that entry, and the order ended as `called_off`.

**Cause.** `HISTORY_MISSING` from one endpoint counted as proof that the entry was lost, and so may have been a void.

**Fix.** The order is called off only if the ledger proves a waiver of some entry after the sequence was last seen free, and enough nodes to vouch are whole and lack the entry. Otherwise it is neither signed again nor called off, and waits for the entry. A sequence that was spent before any caller was told of it cannot have been voided for the order, which is signed again.

**Cost.** Such an order waits until a validator that has the entry answers.

**Test.** `an_entry_that_is_missing_and_not_waived_calls_no_order_off_and_puts_no_key_in_doubt`.

**What failed.** The first fix asked only for the waiver. In a network that had any, one rebuilding validator was still believed.
