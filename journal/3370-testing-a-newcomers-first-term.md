# 3370. Testing a newcomer's first term, and the remainders' fixes

A tester who wrote neither read [3201](3201-a-newcomers-first-block.md) and the fixes of [3320](3320-the-remainders-settled.md) and [3321](3321-what-a-service-may-still-learn.md).

## The term that a newcomer opens ahead

We found no fault. The model `fences` covers what it says: no two proposals at one height, among copies and restarts of the cosigner. It has no keys, no restored cosigner and no rival close. The save differs from a signer's in just those, so we read them.

| Suspicion | Why it holds |
|---|---|
| The save marks the new key as having signed in the old epoch | That can bar it only in the old epoch, where it has no seat |
| A restored copy opens the term again | It takes up the cosigner's record, which has the close. If that record is of the next epoch, it is taken up on entering that epoch |
| The save replaces the record of a key that the node needs | It is refused if the node holds a sitting key, or the key that a later record names |
| A false close is pinned | `signed_checkpoint` hides the mark, and trust reads nothing else |
| The record keeps `overrule` from saving the key | Only once the node has entered the false epoch as its first leader, where it would have proposed anyway |

`first_term` strikes the newcomer in five ways, at six moments around the close, with every signature audited. Each of the five catches a save that does not record the close.
In a real run, a newcomer with 95% of the stake was killed 7 ms after it entered the epoch. It came back in the old epoch, entered the new one again, gave up the first view and voted. The log and all 6,000 transfers were right.

## The other fixes

An import could outlast the node that had said that it was whole, which is [Q1101](bugs/Q1101-a-whole-node-that-went-down.md).
Since a key now races until its timeout, Java's test of lost races would have taken its client's two minutes. It now has 30 seconds, as Python's has.
A keyring that 486dc0ef wrote after a report opened, reported again, adopted a plan of the old report and voted.
We found no way round the rule on a service's sets. A node that lacks an entry of the set answers `HISTORY_MISSING`, so a service then needs another node.

## A stall in a planned move, not found

`in_a_planned_move_…` had failed once in about 80 runs on a crowded machine, with no quorum for 90 seconds, and its logs were lost.
It passed 71 more runs at a load average of about 200. So did 955 simulated moves, with random pauses, slow disks and broken links around the close, and then the loss of another validator. The cause is unknown.
