# 2420. Leads on archives and on rot

| Lead | What came of it |
|---|---|
| `forget_pruned` had forgotten nothing 25 s after the archived position moved | It did not show. `a_node_forgets_what_it_has_pruned_once_the_public_archives_hold_it_and_still_serves_it` runs it on real processes. A node forgets only what it has pruned, and prunes only what its state file no longer needs, which we take for what the tester met |
| After a node has replaced a rotten segment, the old objects stay, and `verify --archive` still fails | We only read the code. A node deletes no object, and `verify` reports any damage, so both do as promised. The manual now says to move such objects aside |
| A replay of lost entries never gives way while epochs last under 10 s | It showed, and is fixed as [C602](bugs/C602-a-close-restarts-the-wait-for-lost-entries.md) |
| The storm of rot at two seats still halts now and then | It showed, and is fixed as [C603](bugs/C603-lost-effects-wait-in-memory.md) |

We did not load a node with `forget_pruned` until it said `BUSY`, so that remains [a lead](1803-what-testers-tried.md#leads).
