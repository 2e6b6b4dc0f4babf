# 641. U18: one bad bit in the index hid rows, or ended the node at every start

**How it showed.** The files of a small index were damaged in 5,348 ways, one at a time. Two flipped bits in a keyspace's list of tables gave a statement with wrong rows, and no error.
Seven others made the key-value store panic as it was opened. A release build aborts on that, so the validator would have stayed down until someone deleted the folder.

**Cause.** The store saves a checksum of that list, and never checks it.

**Fix.** The index checks it before it opens the store, and takes a mismatch for damage.

**Test.** `no_file_that_is_lost_or_cut_and_no_bad_bit_in_a_manifest_leaves_a_wrong_store_or_none`.

The 4,791 damages of a second run gave no wrong answer, and none that is never repaired.

**Cost.** The check knows the layout of one of the library's files. If that changes, the test finds a sound index refused.
The library's code for reading damaged files still runs in the node's process. It also panicked on a stray folder, which [is fixed](832-a-stray-folder-in-the-index.md). In a debug build, but not in a release, it panicked on a bad length in a journal, which [is fixed too](958-a-bad-length-in-a-journal.md).
