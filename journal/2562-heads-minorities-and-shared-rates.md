# 2562. A search for counts of heads, silent minorities and shared rates

[R702](bugs/R702-many-laggards-never-catch-up.md) stopped service while a quorum was up. So we looked through the replica and the node for its kin: a rule that counts seats where the protocol counts stake,
a wait for a minority, or a rate that many share. We searched the source for every division by the number of seats, every wait for all, and every rate limiter, budget and semaphore, and read the places that bear on progress.
We did not read the lanes, the rules for vast committees, or the limits of the API.

Two faults were also simulated, with one seed each. They struck 20 of 23 validators, with a fifth of the stake, at 3,125 transfers a second and a serving rate of 4 MiB/s.

| Fault | The longest gap in receipts | The worst second's p99 | All were level after |
|---|---|---|---|
| Frozen for 8 s, with their links up | 385 ms | 2,060 ms as they froze, and up to 954 ms for five seconds more. Clients of frozen validators must first find another | 8 s |
| Killed, and restarted with empty disks | 100 ms | 362 ms | 2 s, with a small state |

## Fixed

| Place | What it did |
|---|---|
| The server of history | Shared one rate equally, so that nobody finished ([2561](2561-serving-to-finish.md)) |
| The choice of a server of entries | Drew by heads, so most requests went to other laggards (2561) |
| The serving budget | Dropped requests for entries in silence (2561) |
| The rate of history | Stopped following the log at about 90,000 transfers a second (2561) |
| The rate of chunks | Was divided by all seats, though most were away ([R703](bugs/R703-absent-seats-slow-state-sync.md)) |
| Sitting out | Stopped once a quarter of the views were vacant, which one large slow validator caused by itself ([2560](2560-sitting-out-for-slow-syncs.md)) |

## Left as they are

These are from reading, and none was reproduced.

| Place | What it can cost | Why it stays |
|---|---|---|
| Sitting out for late votes still stops once a quarter of the views are vacant | While that much stake is down, a validator with a slow link or slow processors leads again, and its turns are slow | Liars can make anyone's votes seem late, so the limit is what keeps them from leading most turns |
| State sync's effects are shared equally, at a fixed 48 MiB/s | At about 16 bytes for each transfer, a server carries 125 syncing nodes at 25,000 a second, but only six at 500,000. More than that fall behind the effects | The operator can raise `copy.serve_mib_per_second`. The front of 2561 would fit there too, and was not built |
| State sync asks all connected peers in turn | Each peer without a state costs a round trip, and each frozen one a second of one request | It ends, and asking in turn is what stops a few liars from holding a sync |
| The first choice of a server of entries is still by heads among those that last said that they can vote | A frozen seat costs one wait for one page | The second choice is by stake |
| The scrub asks three peers, by heads, for a rotten page | If most seats are frozen, the page waits for a later pass | No service waits for it |
| Blocks are served at a fixed 16 MiB/s | [K227](bugs/K227-a-needed-validator-kept-behind.md) | A node that lacks many blocks replays instead |
| A view's budget, and a node's first window to the leader, are divided by all seats | Less room at first while most seats are away | Both follow the load upwards |
| Disk and link are shared by a laggard's reads and everyone's votes | With the cap at 512 MiB/s, a log of over 90,000 a second can have laggards fill a gigabit link | The old cap filled it too. A node cannot measure what its link can spare |
