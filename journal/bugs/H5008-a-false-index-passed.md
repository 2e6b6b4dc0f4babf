# H5008. A false index passed `verify` and `whole`

**Found by.** A tester of the history.

**How it showed.** One hash in a backup's index was changed, and its checksum made good. The restored nodes gave false proofs.

**Cause.** Only the index's frames were checked.

**Fix.** Whatever hashes a segment makes its index again and compares the bytes. `verify` reports a difference, `restore` writes the index anew, and a node repairs it. The summaries of senders, which could hide a receipt, are held against the same index.

**Cost.** Sorting each segment's requests once more.

**Test.** `foreign::a_false_index_does_not_pass_and_is_made_again`, and the tests in `every_file`.

**What was considered, and what is left.** Comparing the rows alone would have missed a false directory.
