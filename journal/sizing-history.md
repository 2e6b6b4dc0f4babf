# Sizing: earlier results

Every run that the sizing guide once listed in these sections, as it listed them. [The guide](../docs/operate/sizing.md) now gives only the latest. All but the last two sections are from up to commit 756ea0e.
Unless a figure says otherwise, it ran alone on a 32-core AMD EPYC with one virtual disk.

## Measured: one ledger in 1 GB

`bench/large/ledger DIR 1 4 12` drives the ledger and its store flat out, with a synced log but no consensus and no signatures.
Memory is limited to 1 GB, page cache included, and `cache_mib` is 384. Balances are random. Each run starts cold, fills its
cache for 15 s, and is timed for 15 s. One run each: 12 GB at e8d2ca8, and the rest at b37fa56. The disk's figures are for each transfer, the log included.

| State | Traffic | A second | Reads | Bytes read | Writes | Bytes written | p99 of a block of 600 |
|---|---|---|---|---|---|---|---|
| 1 GB | Zipf | 53,920 | 0.57 | 4,801 | 0.015 | 4,763 | 19 ms |
| 4 GB | Zipf | 46,240 | 0.94 | 7,805 | 0.014 | 4,700 | 20 ms |
| 12 GB | Zipf | 30,600 | 1.19 | 8,630 | 0.018 | 4,659 | 32 ms |
| 1 GB | uniform | 29,720 | 1.18 | 9,795 | 0.025 | 8,952 | 30 ms |
| 4 GB | uniform | 24,360 | 1.84 | 15,512 | 0.022 | 9,172 | 40 ms |
| 12 GB | uniform | 18,480 | 2.17 | 17,308 | 0.020 | 9,750 | 60 ms |
| 12 GB, 756ea0e | Zipf | 35,200 | 1.11 | 8,426 | 0.017 | 4,453 | 28 ms |
| 12 GB, 756ea0e | uniform | 16,800 | 2.07 | 16,936 | 0.018 | 9,397 | 58 ms |

The last two rows are at 756ea0e, on 16 cores of a Xeon. Two earlier runs of the 12 GB rows gave 29,640 and 34,840 for Zipf, against a target of
25,000, and 17,720 and 19,640 for uniform traffic. A start took 0.3 s there with nothing to redo, and 4.1 s after a kill at full speed.

## Measured: four validators in 512 MB each

[`bench/large/validators OUT 8`](../bench/large/validators) gives each 8 GB of state and 64 MiB of cache, and offers 3,000 uniform
transfers a second. All are killed, and start again a second later with a cold page cache. The limit includes the page cache.
In all six runs every transfer got a certificate, and the checker passed.

| Killed at | Commit | Median latency | Worst p99 before the kill | Most anonymous memory | Receipts after the restart |
|---|---|---|---|---|---|
| 60 s | aba3901, before a rebase | 30 ms | 145 ms in 10 s | 326 MiB | 2.6 s |
| 60 s | 9af8f69 | 28 ms | 109 ms in 10 s | 332 MiB | 2.5 s |
| 400 s, after a whole write-back pass | b37fa56 | 31 ms | 102 ms in 35 s | 345 MiB | 2.5 s |
| 60 s | e8d2ca8 | 27 ms | 99 ms in 10 s | 322 MiB | 2.6 s |
| 400 s, on a busy host | e8d2ca8 | 132 ms | 726 ms in 10 s | 386 MiB | 4.3 s |
| 60 s, on 16 cores of a Xeon | 756ea0e | 26 ms | 86 ms in 10 s | 335 MiB | 2.4 s |

Receipts must resume within 10 s. **The run on a busy host was worse in every column** than its like at b37fa56, and its maximum latency was 12.1 s,
against 5.1 s in the run above it. Its processors together waited 186 s for the host, against 0.5 s. It was not repeated on a quiet
host, so that is the likely cause and not a proven one.

Once write-back passes were at their full size, the four together did 32,000 reads and 6,000 writes a second, of 246 and 170 MiB.

## Measured: the longest redo

[`bench/large/restart`](../bench/large/restart) runs four validators with 2 GB each, all of it cached, at 30,000 transfers a second
for a whole flush cycle, and then kills them all. At 756ea0e, on a Xeon, **receipts resumed after 7.5 s**. At 91205a4, on the EPYC, they did after 4.8 s, and
after 9.2 s with everything on six busy cores: one run each. At 9af8f69 they took 16.6. Each validator reads
2.2 GB, which is its pages and its log's commits, and [writes no page](035-redo-in-memory.md). So allow one to four seconds for each
GB of cached state, or more if the disk reads less than that. A longer or faster run leaves hardly more to redo, since a flush cycle also
ends after 30 million changed records.

## Measured: a soak of one hour

[`bench/large/soak OUT 60 SEED`](../bench/large/soak) runs 12 validators at 2,000 a second with 32 MB of state and pruning on, through 60
closes, 20 changes of member and 120 random kills, pauses and cuts. It ran on six or eight cores of a shared machine, with the home directories in
`/dev/shm`, so it says nothing of a disk's speed. In every hour, all 7.2 million transfers got a certificate and no promise was broken.
[`bench/large/flat`](../bench/large/flat) judges minutes 20 to 60 of four validators that are never restarted, by a rule that was fixed
beforehand. Open files, connections and disk passed it in each of these hours. Memory did not with seed 2, until the node had [another allocator](043-the-allocator.md).

| Commit | Seed | Rise in each one's memory, MiB (limit 3) |
|---|---|---|
| f58d561 | 1 | 2.8, 1.2, 2.7, 2.4 |
| e8d2ca8 | 2 | **4.3, 4.8, 3.1**, 2.4 |
| 31759d1, with the trim of 1d3f3c6 | 2 | 2.8, **3.8**, 2.6, 1.9 |
| 9db1fb5 | 3 | 0.3, 0.2, 1.0, 0.6 |
| 756ea0e | 2 | 1.5, 1.6, 1.1, 0.2 |

## The guide as it stood at e0b59f5b

These sections are unchanged. The rows called "Now" were recorded at 1363a01f.

### Measured: one ledger with 40 GB in 4 GB

`MEMORY_MIB=3814 CACHE_MIB=1536 SPAN=8 bench/large/ledger DIR 40` drives the ledger and its store flat out, with a synced log but no consensus and no signatures.
The limit on memory includes the page cache. Each run starts cold. These are three runs each, in turn on one state, after 200 s of transfers. The disk's figures are
for each transfer, the log included.

| Traffic | A second | At 1b93e7e4 | Reads | Bytes read | Writes | Bytes written |
|---|---|---|---|---|---|---|
| Uniform | **51,075; 57,600; 51,675** | 51,000; 43,725; 47,025 | 1.92 | 10,700 | 0.011 | 3,800 |
| Zipf | **84,075; 78,225; 81,975** | 69,600; 73,200; 68,625 | 0.98 | 6,200 | 0.010 | 3,000 |

The target for uniform traffic is 45,000. The disk's scattered reads bound it. A start after a kill at full speed took 6.1 to 8.7 s
([journal 1221](1221-a-large-state-and-its-start.md)).

### Measured: four validators with 16 GB in 1 GB each

Each had a virtual machine of eight EPYC cores with IFMA, and a fifth offered 30,000 uniform transfers a second:

```
MEMORY_MIB=953 epochal-lab host … --epochal bench/large/node --validators 4 --rate 30000 --skew uniform \
    --accounts 500000000 --cache-mib 128 --warm-up 5 --seconds 420
```

| One run each | Settled a second | p50, ms | p99 | p99 in the worst 10 s | Most anonymous memory |
|---|---|---|---|---|---|
| ce2520c, 20 s | about 15,000 | the backlog grew | | | |
| Now, 40 s | 30,001 | 73 | 175 | 191 | 549 MiB |
| Now, 420 s, which is a whole write-back pass | 29,994 | 89 | **271** | **808** | 679 MiB |

The target is a p99 under 300 ms. The long run met it as a whole, but 34 of its seconds did not, and their cause is not known. Each disk did
60,000 reads a second. [`bench/large/validators`](../bench/large/validators) is a smaller version for one machine, and has not been run on this build.

### Measured: the longest redo

Four validators with 8 GB each, all of it cached, take 30,000 Zipf transfers a second for a whole flush cycle. All are killed, and start
again 4 s later with nothing in the page cache. Times are from that start, in one run each. On one machine this is
[`bench/large/restart OUT 8`](../bench/large/restart).

| | | First receipt | A quorum is voting | The backlog is gone |
|---|---|---|---|---|
| A machine of four cores each | ce2520c | 17.0 s | not recorded | about 33 s, with the load off for the last 7 |
| | c85a19c | 2.3 s | 3.4 s | 13 s |
| All on one machine and one disk | ce2520c, an earlier run | a gap of 11 s | | |
| | Now | 3.0 s | 2.8 s | **about 70 s** |

The target is 3 s. The first receipts can be for transfers that had committed before the kill. A start [reads almost no page](../docs/internals/state.md#starting),
so the caches fill while clients are served. **Four validators on one disk then settled only 10,000 to 23,000 a second for at least 8 s**, and the longest
latency was 67 s. A longer or faster run leaves hardly more to redo, since a flush cycle also ends after 30 million changed records.

### Measured: a distant newcomer

Six validators at three sites, 80 ms apart, held 4 GB and took 30,000 transfers a second. A seventh joined over its own link of 1 Gbit/s, at a site
with two of them. Each had a virtual machine of four cores. The targets are 100 MB/s, and a p99 that rises by under a tenth.

| | Fetched, MB/s | Others' p99 before the join, ms | During | After |
|---|---|---|---|---|
| ce2520c | 78 | 1,490 | 646 | 801 |
| Now | 104 | 1,396, while the network was starting | 518 | 456 |
| Now | 99.6 | 1,137 | 1,096 | 903 |
| Now | 105 | 1,057 | 1,007 | 849 |

The p99 during the join was below that before it, and 14 to 21% above that after it. So **these runs are too noisy to show a rise of under a tenth**.
The newcomer then spent 8 s filling its cache. In the last two runs it backfilled 2.7 million entries in 7.8 and 9 s, which is 11 and 10 times as fast
as the log grew.

### Measured: a soak of one hour

[`bench/large/soak OUT 60 SEED`](../bench/large/soak) runs 12 validators at 2,000 a second with 32 MB of state and pruning on, through 60
closes, 20 changes of member and 120 random kills, pauses and cuts. It ran on six cores of a busy machine. At 5024b9a with seed 3, all 7.2 million transfers got a certificate and no promise was broken.
[`bench/large/flat`](../bench/large/flat) judges minutes 20 to 60 of four validators that are never restarted, by a rule that was fixed
beforehand. Open files, connections, disk and memory passed it. The memory of each rose by 2.2, 2.0, 2.2 and 2.6 MiB, which is close to the limit of 3.
The highest median and the highest sample were:

| Minutes | 0–10 | 10–20 | 20–30 | 30–40 | 40–50 | 50–60 |
|---|---|---|---|---|---|---|
| Anonymous memory, MiB | 58 / 64 | 59 / 65 | 59 / 65 | 59 / 67 | 60 / 71 | 60 / 67 |
| Open files, other than clients' connections | 49 / 53 | 51 / 54 | 48 / 54 | 53 / 56 | 53 / 56 | 50 / 53 |
| `data/`, MiB | 138 / 162 | 159 / 166 | 161 / 167 | 166 / 176 | 158 / 167 | 148 / 155 |

Twice the faults stopped receipts for seconds, and the maximum latency was 9.2 s.
[Heap profiles](040-the-creep.md) of an earlier version found no leak, but such a stall leaves some slack in the heap.
[Journal 034](034-flat-memory.md) says where the rest of the memory goes. The number of files in `data/` grows, since a manifest is
never pruned.

### Measured: a join at the ratios of 400 GB

A join of 400 GB at 100 MB/s takes 67 minutes, in which 120 million transfers change 2.4 words for each page. These runs are smaller, and
keep what they can of that. In both, a quarter of the servers misbehave and the traffic is uniform.

| | 400 GB | Simulator | Real processes |
|---|---|---|---|
| State | 400 GB | 48 MiB | 977 MiB |
| Cache | 3% | 3% | 3% |
| Memory for words that wait | 0.16% | 0.16% | 0.16% |
| Entries during the join, for each page | 1.2 | 1.2 | 5.4 |
| Paused, against the time to fetch | 10 of 67 minutes | 8 s twice, of 48 | 600 s, of 49 |
| Answers of effects to close that gap | 230 | not counted | not counted |
| Crashes, and handovers | | 2, and 12 | 3 and a server's, and 21 |
| Servers that misbehave | | one corrupts and one crowds, of 8 | the same |
| **Fetched** | | **1.06 times the state** | **1.055 and 1.060 times** |

The simulator's is `a_join_under_uniform_writes_…` in `testing/sim/tests/scenarios/copying.rs`. The other is two runs of
[`bench/large/join`](../bench/large/join), at 13cbb57 and at c85a19c before a rebase, with 2,000 transfers a second and the homes in `/dev/shm`.
Their 32-core Xeon was overloaded by other work, so they say nothing of latency: the p99 of the worst 10 s was 22 and 53 s. Not kept are the
absolute rates, the distance, and the disk: nothing here shows how fast a real one rewrites chunks.

A simulated year, in `archives.rs` beside it, replaces one of five seats on each of 365 days. A day is 2 s and a volume is 32 entries, and
backfill is held to about ten times the log's growth. With three [public archives](../docs/operate/history.md) every leaver was released within two epochs.
With none, that fails within 80 days.

## Measured: a start with a year of manifests

| A year, with `segment_kib` of | Manifests | Start | Memory then | Most during the start |
|---|---|---|---|---|
| 262144 | 785,000 | 1.5 s | 123 MiB | 251 MiB |
| 65536, the default | 3,140,000 | 4.4 s | 458 MiB | 803 MiB |

Each row is one start at 7f811a7 with empty manifests in `/dev/shm`, so a cold disk would add its reads. Ten years of the larger segments project to 15 s, 1.2 GB of memory and 160 GB of manifests.
Without `large_dir`, ext4 takes roughly ten million names in a folder: twelve years of them, but only three at the default size. The archive has two objects for each segment, besides its parity.
