# R506. A node that has lost its bridges passes for whole

**Found by** a tester of the fixes to payrolls and to `verify`.

**How it showed.** After a waiver, `bridges` was emptied or deleted. No earlier receipt was served, while `verify`, `backup` and `--wait-until whole` all exited 0.

**Cause.** The fix of D413 looked only at a file with a bad frame, and only in `verify`.

**Fix.** That rule is gone. `verify` and `backup` now prove the entry before each gap, as the node would.

A running node makes the same proof whenever its gaps, its waivers or its bridges change. If that fails, it is not whole, and asks its peers for that entry, since any proof of it has the bridge. That takes no new message, so a peer of 02233261 can answer too.

**Tests.** `missing_bridges_over_entries_that_are_lost_are_reported`, `a_node_that_has_read_back_knows_that_it_has_lost_a_bridge`, `a_peers_proof_of_the_entry_before_a_gap_brings_its_bridge_back_for_good` and, on real processes, `a_node_that_has_lost_the_bridge_over_a_waived_gap_has_it_again_when_it_is_whole`.

**Cost.** One proof for each gap. Where 02233261 lost a segment at every node, the earlier entries have no proofs. Until those are waived too, a backup needs `--allow-gaps`, and no upgraded node is whole. The status says so.
