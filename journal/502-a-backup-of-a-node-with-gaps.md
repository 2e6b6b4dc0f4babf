# 502. Z3: the backup of a node that lacked history passed as whole

The half of B10 that [122](122-incomplete-backups.md) left.

**How it showed.** A node had lost a segment with its index, or a checkpoint, as it has after a repair and while it backfills. `backup` succeeded and named nothing, and so did `restore`. An operator who
then discards the backup before has lost those entries on the day when there are no peers.

**Cause.** The list of a backup's files shows only what has gone since it was made.

**Fix.** `backup` fails, names what is missing and writes no list, unless it is given `--allow-gaps`. What is pruned, waived or left to the public archives is no gap.

**Test.** `a_node_that_lacks_a_segment_or_a_checkpoint_gives_no_backup_unless_gaps_are_allowed`. Two older tests in `verify.rs` assert that a copy without such a file succeeds. That is now the copy with gaps allowed.

**Cost.** A scheduled backup fails while its node is rebuilding, and only after it has copied the data. `verify` still passes a gap, which shows in the positions that it prints.
