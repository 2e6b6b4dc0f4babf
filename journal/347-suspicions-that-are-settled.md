# 347. Suspicions about trust and the handover that need no further fix

Each was once argued from the code. The verdicts are from reading it again, and from the tests of the entries that they name.

| Suspicion | Verdict |
|---|---|
| Real nodes have no seeds, so a new committee in state sync shuts out the leavers | Fixed in [194](194-a-new-committee-with-no-state.md). Half of the simulator's seeds now give no machine any seed peers |
| The runbook for a conflict destroys the quorum's keys | Fixed in [140](140-retired-keys-stop-newcomers.md) |
| A hidden QC outlives its blocks | Fixed in [127](127-hidden-qc.md) |
| Retired keys stop a validator that missed the latest handover, or lost `keys/` | [260](260-a-rival-that-comes-first.md) and [340](340-a-validator-without-its-key-was-stopped.md) |
| A wiped node is lost if all whom its anchor names have left | Its trust is kept up to its latest checkpoint ([152](152-an-anchor-that-never-moved.md)), and it hears strangers ([183](183-a-sleeper-refuses-the-new-committee.md)) |
| A leaver that is too old keeps the last share of a checkpoint | Fixed in [155](155-an-outdated-node-serves-on.md) |
| After an outage of the trusting period, a needed node cannot verify a state sync | Its operator renews it with the latest digest, whose period then runs afresh ([151](151-a-long-outage-never-ends.md)). The sync checks expiry through the same light client. No test combines the two |
| `founding.key` lies outside `keys/` | `genesis install` erases it. The runbook now says to keep it out of backups until then |
| A governor's key can be a placeholder, and one changed node key can halt a bare quorum | [144](144-keys-of-small-order.md), [147](147-proofs-of-possession.md) and [146](146-a-seat-moves-with-its-answer.md) |
| `disaster report` leaves root's files in `data/` | A command that root runs acts as the home's owner ([203](203-from-the-nodes-user-to-root.md)) |
| `freeze --credits` lifts a freeze of debits | No bug. A freeze replaces the one in force, as the help and [the ledger's rules](../docs/reference/ledger.md#freezes) say, and the command prints what it signs |
| K29: a node gives up a sound state when the holders of its entries are away for ten seconds | No bug. Such a node is behind, and has no vote to lose. A blocking set that lacks the entries has an honest member that has reached the goal, and so has a later state to serve. The history is kept, and only pages that differ are fetched. It costs time alone |
