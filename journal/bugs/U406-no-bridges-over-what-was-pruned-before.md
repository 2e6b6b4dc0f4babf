# U406. A segment that an earlier release had pruned took all earlier receipts with it when it was lost

**Found** by a tester of the operator's tools.

**Cause.** Only the scrub gave a pruned segment its bridge, and it takes 24 days for each terabyte of archive.

**Fix.** The reading back after a start makes those bridges at once, and `--wait-until whole` waits for it. A segment that is pruned before its parity is made now gets its bridge too. Nothing can bridge a segment that was lost before that.

**Test.** `short_archives::segments_that_were_pruned_without_bridges_get_them_after_a_start`.

**Cost.** A few reads from the archive for each such segment, once.

The bug's script was rerun with one change: it now upgrades the cosigner together with the node.
