# I735. A status for a whole group accepted, though it counted a rejection

**Found by** a tester of ISO 20022.

**How it showed.** A pacs.002 with no transaction had the `GrpSts` `ACCP`, and counted one acceptance and one rejection in `NbOfTxsPerSts`. It settled the delivery that it named, which may have been the rejected one.

**Cause.** Only `OrgnlNbOfTxs` was held against the one transaction that a delivery has.

**Fix.** These counts may add up to one at most.

**Test.** `a_status_for_a_whole_group_answers_that_delivery`.
