# R506. A node that has lost its bridges passes for whole

**Found by** a tester of the fixes to payrolls and to `verify`.

**How it showed.** After a waiver, `bridges` was emptied or deleted. No earlier receipt was served, while `verify`, `backup` and `--wait-until whole` all exited 0.

**Cause.** The fix of D413 looked only at a file with a bad frame, and only in `verify`.

**Fix.** That rule is gone. `verify` and `backup` now prove the entry before each gap, as the node would.

**Still open** for `whole`. A node that counted such a loss against itself could never become whole again, and nor could any node of a network whose waiver is older than bridges. It must first be able to fetch a bridge from a peer, and that has not been built.

**Tests.** `missing_bridges_over_entries_that_are_lost_are_reported`. `a_node_that_has_read_back_knows_that_it_has_lost_a_bridge` is expected to fail.

**Cost.** One proof for each gap. Where 02233261 lost a segment, the earlier entries have no proofs, so a backup needs `--allow-gaps` until those are waived too.
