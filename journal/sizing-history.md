# Sizing, up to commit 756ea0e

Every run that the sizing guide once listed in these sections, as it listed them. [The guide](../docs/sizing.md) now gives only the latest.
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
