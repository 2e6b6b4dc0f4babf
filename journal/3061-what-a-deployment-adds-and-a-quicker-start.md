# 3061. What a deployment adds, a quicker start, and what keeps a validator from a million

Every figure here is from a 32-core EPYC with IFMA, whose load from other work was 40 to 115. That adds about half to processor times.

## The scrub read each segment sixteen times

On many machines the scrub took more than the log did, mostly in reading and in checksums. A new parity matches no stripe. The scrub took that for a sign of rot, and while the open segment's parity still named that segment, looking for the rot read all 64 MiB.
It now looks once, for the bytes after the last entry, and whenever a frame fails. A test with six stripes and one rotten sector reads the segment 5.2 times, where it read it 10.2 times.

## The archive

A scan decoded each block, and then read and parsed it again for its commit. It now uses the block that it has. The check itself stays, for [the reason given before](2860-an-archive-that-keeps-up.md). From a width of six, pruning also goes on beside the uploads.

A node with a backlog of 981 MB in 15 segments of bundles uploaded them to a mock of S3 in Python, at 25 ms a request, from a cold start. It could prune only five, since its state still needed the others' effects.

| | MB/s, in three runs in turn |
|---|---|
| Before | 158, 158, 132 |
| Now | 228, 218, 139 |

**The target of 200 is met in two runs of three, and not with every segment pruned.** The two changes were not timed apart. A round still waits for its slowest segment, and the first rounds are narrow.

## The start

[Journal 1221](1221-a-large-state-and-its-start.md) projected 60 to 110 s for 400 GB, and thought that a new file of saved words might be needed. A profile by time showed four of sixteen threads at work, so no format changed.
These are seconds for `restart_cost` with 100 GB, 16 threads and an empty page cache. Each row adds to the one above.

| Change | Seconds |
|---|---|
| Before | 34.0. Journal 1221 had 24 to 27 |
| A bucket of words spans 1 GiB of the state, and not 1 MiB, so the ends of the buckets stay cached. Each thread encodes a whole band, where all had queued for one band's lock. Buffers are used again | 10.7 |
| Four segments are read at once, and the tree is built while the words are recalled | 8.2, **17.1** |
| The allocator has four arenas, as a node now has for another reason | 4.1, 5.8 |

With all of that, **200 GB started in 12.1, 7.0 and 7.0 s,** in 8 GB of memory. So 400 GB is projected at **14 to 24 s**. It was not run, for want of disk. The run of 17.1 s had no cause that we traced, and would project to 68.
The projection needs 16 cores, and a disk that reads over 1 GB/s, since a start of 400 GB reads about 16 GB and writes 3. This one read 1.9 GB/s. A real log also has blocks between its commits, so its reads are more scattered.

## Where a validator's time goes now

This is `epochal-lab run --deployed --bulk --validators 4` in overload, by `perf`, in µs for a transfer at the mean validator. Each column is one run, and both passed the checker. They settled 250,000 and 293,000 a second on the part of the machine that was free.

| Threads | With [the hashers](3060-hashing-one-block-while-the-next-runs.md) | With the changes above too | What is in the way |
|---|---|---|---|
| Workers | 4.0 | 3.8 | The curve and SHA-512, in their library, are three quarters. Looking up signatures that were verified before is 0.2 |
| Ordering | 1.4 | 1.5 | **Serial.** The mempool's tables, which wait for memory |
| Clients | about 1.3 | about 1.3 | The load generator's threads have the same name, so this is what the total leaves |
| Executor | 0.73 | 0.70 | **Serial.** Waiting for accounts, and copying leaves |
| Hashers | 1.39 | 1.36 | A quarter is BLAKE3 on inputs that end in part of a block, which its lanes cannot take |
| The index | 1.2 | 0.95 | |
| The archive | 1.46 | 0.92 | Hashing each entry again, and reading each byte four times |
| Peers | 0.46 | 0.44 | Expanding and parsing blocks |
| The log, the scrub and the state file | 0.76 | 0.51 | The kernel's copies |
| **In all** | **12.3** | **11.7** | |

**A million a second was not shown, and neither was 5.5 µs for a follower.** A follower has no clients and no admission, which leaves about 9 µs here, or perhaps 6 on a quiet machine. The executor's thread would allow 1.4 million a second.
Four such validators at a million would need nearly all of 32 quiet cores before the load generator had any, so processor time is now the limit on one machine. The ordering thread is the first serial one.

Two things that we saw were left. The scrub makes parity at 80 MiB/s at most, which a log of over about 600,000 transfers a second outruns. And a compression function of our own, for the short inputs, [was turned down before](1220-the-ledger-near-its-floor.md), and would save up to 0.4 µs.
