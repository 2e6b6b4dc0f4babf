# 102. Hashing on several threads, and what stays on the ordering thread

**Problem.** With [the executor on its own thread](064-an-executor-thread.md), ten validators on eight cores each settled 280,000 transfers a
second. The executor was then busy all the time, the ordering thread 60% of it, and no worker more than a quarter.

| Part of the executor's 3.3 µs for a transfer, with 20 million accounts | |
|---|---|
| The rules, with their cache misses | 35% |
| The state's leaves and pages | 24% |
| The state's tree above the pages | 14% |
| The log's tree | 10% |
| Planning page reads, though every page was cached | 10% |
| Commit, proofs and the rest | 7% |

The planning was a bug. The test for "all cached" compared the cache with a count of pages that was rounded up, so it never held.

| Option | |
|---|---|
| A second stage that owns the trees | Overlaps one block's hashing with the next block's rules. But pages are checked against the tree as they load, and proofs need both, so the state would have two owners. Not built |
| Jobs for the replica's workers | The executor would have to give its pages away and wait for them. The workers' queue also holds whole blocks of signatures. Not built |
| **Fork and join inside the executor** | The pages and the tree's runs that a block touches are borrowed apart, and idle threads take parts. What nobody takes, the executor does itself |
| Huge pages, four arenas and larger thread caches in the allocator | One run, in which the executor's time for a transfer fell by about a tenth and throughput did not rise. It would undo [journal 043](043-the-allocator.md). Not kept |

The pool has one thread for every two cores, so a node on one or two cores has none besides the executor, and runs the same parts in turn.
So does the simulator. The threads share no state that changes, and a test compares their effects and roots with those of one thread.

On the ordering thread, a third of the time went on looking up every entry of every block in a B-tree of the node's own requests, once when
it was executed and once when it committed. That is now a hash table with a secret seed.

## Why pairings stay

A pairing takes a millisecond, and the plan was to move them to workers. At 280,000 a second blocks are large and few, and all BLS work was
under a tenth of the ordering thread's time. With 150 validators at 30,000 a second it was half of that thread's time, but the thread used a
fifth of a core. In both cases whatever the node does next, a vote or a commit, waits for that pairing wherever it runs. On a worker it would
also wait for two thread wake-ups, and behind a block's signatures. It would help a machine with many cores that are each very slow, and
[journal 078](078-slow-validators.md) dealt with that by verifying fewer.

**Wrong guess.** That the ordering thread or the executor was what made p99 a second or two at 280,000 a second, when the median was 200 ms.
That was [the slowest machines' own clients](103-staying-on-the-blocks.md).
