# D413. `verify` passed rot in `senders-*` and `bridges`

**Found** by a tester of the operator's tools. It exited 0 with a bit flipped in either.

**Cause.** It did not read them.

**Fix.** It checks every frame of a summary. A bad frame stays in `bridges` after the node has added its hashes again, so that file is reported only if it also lacks the bridge of a segment that the node holds.

That rule missed the bridge over a segment that is already lost, without which earlier entries have no proof at this node. To report every bad frame would fail a sound home for ever after one power loss.
So `verify` and `backup` [prove the entry before each gap](R506-a-lost-file-of-bridges.md).

**Tests.** `unseen_rot`: `a_rotten_bridge_over_entries_that_are_lost_is_reported`, and for a sound home `a_torn_end_of_the_bridges_is_no_damage_whichever_entries_are_lost`.

**Cost.** `verify` reads those files.
