# U309. A member that was evicted for signing twice counted as a witness

**Found by** a tester of the operator's tools.

**How it showed.** A bank cloned both machines and was evicted. Its clone helped to give receipts at 8 to 13. Its original reported, the plan went on from 7, and the export said that nothing was lost.

**Cause.** The tally did not look at evictions, though the ledger held the proof that the key existed twice.

**Fix.** A member that the rebuilt ledger has evicted is no witness. Its report's certificates and blocks are still used.

**Test.** `an_evicted_member_is_no_witness`, and `witness/EvictedWitnesses` in the model.

**Cost.** None within the bound, which already counts such a member as Byzantine.
