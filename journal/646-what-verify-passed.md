# 646. U23: `verify` passed a folder without a segment, and an archive without a checkpoint

**How it showed.** A segment was deleted from a node's folder, which `backup` refuses, and `verify` found no problem. Nor did it name a checkpoint that was deleted from an archive, which an audit cannot pass.

**Cause.** It checked the files that were there, and the chain of checkpoints only up to the first that was not.

**Fix.** It names a segment that is missing beside its index, unless that was pruned or others hold its entries, and every checkpoint that an archive lacks below its last.

**Tests.** `a_segment_that_is_missing_beside_its_index_does_not_pass_verification` and `an_archive_that_lacks_a_checkpoint_does_not_pass_verification`.

**Cost.** An archive that lacks a waived checkpoint fails, as one that lacks waived entries does.

**Unchanged.** A gap that leaves no trace of a lost file still passes in a node's folder, and shows in the positions. A sound node has one after every state sync, and for good if it relies on public archives.
No procedure rests on that verdict: `backup` refuses such a folder, a backup's list shows what it has lost since, and [replacing a disk](../docs/operate/runbooks.md#replace-a-disk) waits for `whole`.
