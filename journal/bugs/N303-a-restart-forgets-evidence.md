# N303. A restart forgets evidence (open)

**Found by** a tester who checked a record against the promises. Three validators had verified an equivocation. After they restarted, the culprit kept its seat and its bond.

**Cause.** An accusation lives only in `OwnRequests` until it commits. A state sync drops it too.

**Test.** `evidence_reaches_the_log_although_all_its_witnesses_restart`, which is expected to fail. Without the restart the evidence reaches the log.

**Design, not built.** Store verified evidence in a file of its own, at most one piece for each key. Sign it again at each start and after each state sync, and delete it once the committed ledger would skip it.
