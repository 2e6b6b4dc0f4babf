# 044. A page that the file lacks may leave the cache

**Problem.** `bench/audit --overload` failed five seeds of 23, all with a million accounts in a cache of 4 MiB
([journal 020](020-the-audit.md#the-fifth-check-after-the-line-and-the-stream-of-reads)). They settled about 5,000 a second, and
needed over 6,000. Eight seconds of `perf` on the four cores, at 05c2836:

| Share of the cores | Seed 958 | Seed 959 |
|---|---|---|
| Pairings and other work on the curve, which go by the block | 25% | 14% |
| Idle | 16% | 10% |
| The lane that writes pages; its largest item was page faults | 12% | 17% |
| Checking requests' signatures, and the workers' other jobs | 8% | 10% |
| Clients | 7% | 10% |
| Hashing pages and the tree | 1% | 2% |

So the pages were cheap, and the blocks were too small. A changed page stayed in memory from its block's execution until it was
flushed, and a leader kept such pages to 2,048 beyond its cache, and to 512 a block. That is about 200 transfers a block, and 1,500
for a commit, a sync and a flush together. A transfer held 8 KiB to remember 16 bytes.

**Options.**

| | |
|---|---|
| Allow more pages beyond the cache | Not built. Ten times as much in flight would take 80 MiB beside a cache of 4 |
| Keep all uncommitted writes apart from the pages | Not built. Every read would look in two places, also where the cache holds everything |
| **When pinned pages crowd the cache, keep only their changed records** | Below |

**Choice.** Each cached page has a bit for each record written since the file last had all of it. Between blocks the clock *sheds*
pinned pages until there are places to spare. A shed page is its changed records, about 200 bytes with one. It can be committed,
rolled back and flushed as it is. If it is wanted whole, the file's page is read, the records are applied, and the result is checked
against the tree like any other. Values are absolute, so it does not matter how much of a flush the read has seen. Nothing on disk
changed, nor the order of any write. [state.md](../docs/internals/state.md#reading-pages) has the bounds. Rounds of deferred writes also keep
one buffer now, where they took two for each chunk.

One run each, on four cores, with another run on four others. The rate is from second 12 to 32, and clients give up at 72.

| Seed | A second, at 05c2836 | With this alone (07a7f29) | At 96a00e5 | Last receipt, at 96a00e5 |
|---|---|---|---|---|
| 957 | | | 9,357 | 49 s |
| 958 | 5,077; 115,156 unresolved | 12,812 | 13,141 | 38 s |
| 959 | 5,770; 42,457 unresolved | 11,446 | 10,624 | 48 s |
| 965 | | | 13,163 | 42 s |
| 968 | | | 14,794 | 38 s |

All five passed at 96a00e5, and also at f76e3a2 and 7f811a7, the other commits at which all were run. The last column of rates has
[the SDK's changes](045-turning-back.md) and [jemalloc](043-the-allocator.md) too.

**What it costs.** Memory: the largest validator of seeds 958 and 959 had 86 and 87 MiB with this alone, and 73 before. Where writes are not
deferred, flushing a shed page takes a read. A state in its cache pays for a bit and a comparison: 4.1 and 4.7 µs a transfer among
64 million accounts, against 4.5 and 4.1.

**What it does not do.** It is no faster with a cache of ordinary size, which never made blocks small. `large_state`, with 4 GB that
the kernel had cached and no consensus, in two runs of 4 s on a shared machine:

| Transfers a second | 05c2836 | f76e3a2 |
|---|---|---|
| Uniform, 4 MiB | 30,000; 30,600 | 38,250; 32,850 |
| Uniform, 128 MiB | 39,000; 33,000 | 32,550; 31,350 |
| Zipf, 128 MiB | 66,600; 49,350 | 66,150; 63,450 |

That profile is flat: hashing 8%, copying from the kernel 7%, and nothing else over 5%.

**Failures and wrong guesses.** That the time went in reading and checking pages. That the SDK's crawl was a large part of it: with
only the SDK mended, seed 958 left 147,223 unresolved. And the first version hurried the sweep only by the number of dirty pages, so
a few shed pages with many changes each could have left a leader without room until the lap came round. That was found by reading,
then in a test (dfdad39).
