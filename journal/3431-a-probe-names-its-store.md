# 3431. A probe names its store

**The problem.** Two gateways of one client may have a store each. One then cannot see the other's 202, and its 404 was followed by a payment ([K5001](bugs/K5001-a-404-at-another-store.md)).

| Option | Why not |
|---|---|
| Give no 404 once the client has had another store | A store that was lost looks the same, so one loss would end look-ups for good |
| Have a 404 use a tag of its own | Each look-up would take from the quota for ever, and only a key's first would be recorded |
| Call off after any probe since the call | On one store a probe can commit just after a sibling has written the row, so a poll would end a sound order |
| **Call off after another store's probe since the call** | Chosen. A reviewer proposed it, and it needs no change to the ledger |

**How.** A question's deadline had 48 random bits. It now says whether the answer may deny a key, and if so has 23 bits of the store's name and 26 random ones. A question of 0.4.0 counts as another store's. A row keeps the position at which its order was last known to be wanted. After taking a sequence, and before signing with no call, the gateway reads the log from there. The model fails if it reads before it takes.

**The log is long,** since it has every bank's payments. So claims name their store too. A gateway reads the claims of the blocks that were above the floor at that position, and the log only if one is another store's. A lone gateway, and siblings on one database, never read it.

**A look-up just before the order.** A caller may get 404 at one gateway and then give the order at the other, which has yet to see the probe. Its 202 would end as 402. So a gateway that has company reads the window before its first 202. If it is cut off, that order is called off, which is a true answer and loses no money.

**The name** is some random bytes in the store, with a folder's inode, so that a copy has another. A database's timeline was left out, since a claim from before a promotion would bear the wrong name. A gateway that reads the promoted database sees that a row has gone, so only two primaries that are both in use are not covered.
