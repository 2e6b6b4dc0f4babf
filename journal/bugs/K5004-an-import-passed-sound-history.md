# K5004. After a waiver, an import passed over sound history

**Found by** a reader of the known bugs, and shown by a tester of the clients. It broke P53. [M1106](M1106-any-waiver-excused-any-gap.md) and [Q1101](Q1101-a-whole-node-that-went-down.md) had narrowed it, and this closes what they left.

**Cause.** "A receipt is missing" and "some node is whole" were separate answers, perhaps of different nodes, and one liar could give either. Strides also skipped readable history between two gaps. And the import then succeeded, although it could not account for those sequences.

**Fix.** A receipt is lost only if enough endpoints to vouch each lack it, and each is whole just before and just after. Those answers come at once, so a gap is read sequence by sequence. Strides remain only once more sequences are lost than entries are waived, which takes a lost fence.
Lost receipts then stop the import, until the operator gives up that many with `--give-up`. No progress is kept beyond a gap, so a rerun reads whatever has come back.

**Cost.** After a waiver, an import needs half of the profile's nodes to be whole, and takes two runs.

**Tests.** `import_gaps::an_import_takes_a_receipt_for_lost_only_if_enough_whole_nodes_lack_it`, and the new step in `test_an_import_passes_over_missing_history_only_after_a_waiver`. No test has a lost fence.
