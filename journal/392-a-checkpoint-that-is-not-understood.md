# 392. X17: an intact checkpoint that could not be decoded was deleted

**How it showed.** By reading, and then in the test below. A mistake in an upgrade would have made every validator delete all its checkpoints at its first start.

**Cause.** Only the log told a frame that fails its checksum from one that is not understood.

**Fix.** Checkpoints do too. The node stops, names the file, and keeps it.

**Test.** `a_checkpoint_that_is_intact_but_not_understood_stops_the_node_and_is_kept`.

**Cost.** If another file of the store is put in a checkpoint's place, an operator must delete it.
