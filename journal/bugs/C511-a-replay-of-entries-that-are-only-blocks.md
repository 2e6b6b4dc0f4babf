# C511. After a sync, a node waits for entries that only its own blocks can give

**Found by** the simulator's storm of rot, cut to two seats, with seed 497. It breaks P11 and P147, beyond the fault bound. It shows with the fix of [N432](N432-a-commit-left-only-as-blocks.md) switched off too.

**How it showed.** Reads failed at both validators just after one had certified a commit, so neither logged it. That one then synced the state from the other. Both had a sound state, and stayed at `replaying` for good.

**Cause.** A sync was always followed by a replay to the newest commit, which asks peers for entries, even at a node that held all the blocks. And if the server lagged by a few empty blocks, the sync moved the node's head back, to below blocks that it had already dropped.

**Fix.** A node that has blocks above the synced state goes on from that state's commit, as at a start, and replays only if it lacks a block. A sync that ends at the log's own position keeps the later of the two heads.

**Test.** `rot_everywhere::a_rotten_commit_is_redone_by_a_peer_that_has_synced_the_state_before_it` failed until both parts were in. Seed 497 passes. We have not tried it on real processes.

**Cost.** None on the path of a transfer, and no format changes.
