# 043. The allocator

**Problem.** With seed 2, the hour's soak [still failed on memory](040-the-creep.md): a step of about 2.5 MiB after its worst stall.

**How we knew where.** One binary (c7c91ab) picks its allocator at the start, and writes out its resident and live bytes each second,
the live ones by size. So the twelve validators of one run could try six settings, two each, through the same stalls. The load was the
soak's, and five validators were cut off for 7 s, twice. The step showed within minutes, and had two parts.

1. **About 1 MiB was live**, in buffers of 16 to 64 KiB. gRPC encodes each stream's responses into one buffer. It grows to fit the
   receipts that a stall releases together, and a client's stream may last for ever. Now it is [let go](../crates/node/src/api/buffers.rs),
   and that rise was gone from the next run.
2. **The rest was slack**: resident, but not live.

MiB of slack in each of the two validators, as medians of half a minute or so: just before the first stall, and from 15 or 20 s after the second.
The first run was still filling its recent effects, so in the second those were held to 1 MiB. jemalloc gave pages back after 1 s throughout.

| | Before | After | Step |
|---|---|---|---|
| First run: glibc, trimmed every 2 s | 5.3, 5.6 | 7.7, 7.0 | 2.4, 1.4 |
| mimalloc, purging after 100 ms, without huge pages | 16.8, 19.9 | 26.7, 34.0 | 9.9, 14.1 |
| jemalloc, four arenas | 13.2, 13.5 | 15.5, 15.8 | 2.3, 2.3 |
| jemalloc, one arena | 13.2, 13.7 | 15.4, 16.3 | 2.2, 2.6 |
| Second run: glibc, trimmed every 2 s | 5.5, 5.8 | 8.6, 8.5 | 3.1, 2.7 |
| The same, with one arena | 4.3, 3.5 | 7.0, 7.8 | 2.7, 4.3 |
| jemalloc, one arena, threads cache sizes up to 4 KiB | 6.8, 6.8 | 8.3, 8.8 | 1.5, 2.0 |
| The same, up to 1 KiB | 5.5, 6.0 | 6.7, 7.2 | 1.2, 1.2 |
| **The same, with the smallest slabs** | 5.8, 5.7 | 6.7, 6.4 | **0.9, 0.7** |
| The same, and threads cache nothing | 5.0, 5.1 | 5.1, 5.7 | 0.1, 0.6 |

By default a slab is up to seven pages, and one survivor of a stall holds them all. With the smallest slabs it holds one.

Speed did not decide it. Four validators at 20,000 a second on eight cores of a shared machine, in three rounds of 8 s:

| | CPU for a transfer, µs | p99, ms | Most resident, MiB |
|---|---|---|---|
| glibc | 52, 53, 54 | 34–42 | 112 |
| mimalloc | 53, 55, 56 | 43–55 | 128 |
| jemalloc, with its own arenas, caches and slabs | 48, 52, 56 | 32–44 | 116 |
| **As chosen** | 50, 51, 56 | 34–42 | 107 |
| The same, and threads cache nothing | 51, 53, 57 | 35–45 | 108 |

**Choice.** jemalloc, [set](../.cargo/config.toml) as in the bold rows (7f811a7). Without threads' caches the step is smaller still, but every
allocation would take a lock that all threads share, and we measured only two workers. The trim and the last `unsafe` are gone, and
`unsafe` is now forbidden. A build needs `make`, and takes about a minute longer. What C libraries allocate is still glibc's.

With seed 2 the hour then passed, at 756ea0e: memory rose by 0.2 to 1.6 MiB, where it had by 1.9 to 3.8. Two earlier starts of that hour were lost with their machine.

**The page cache.** A page with its leaves' hashes is 4,352 bytes, which the smallest slabs round up to two pages. Now they are two boxes, of
4,096 and 256 bytes, and the cache counts the allocator's note of them, so it holds 3% fewer. The most resident MiB of one validator with
1.3 GB of state and uniform traffic, one run each:

| `cache_mib` | glibc | jemalloc, one box | **Two boxes** |
|---|---|---|---|
| 64 | 138 | 201 | 134 |
| 1,024 | 1,093 | 2,022 | 1,090 |

Slabs of the cache's own were not tried: a restart would have had to copy each redone page into them, under one lock.

**What grows with the log** was measured and left: [docs/operate/sizing.md](../docs/operate/sizing.md#what-grows-with-the-log) has the arithmetic. To fold
manifests together would change the format of the only record of what was pruned. To drop a client's old checkpoints would leave it unable to
show where a rival history forks.

**Open.**
- A connection takes roughly 80 KiB, so memory follows clients as they move among validators, by a MiB or two either way.
- Any other large population of objects just over 2 or 4 KiB would be rounded up as the pages were. The tree's runs are exactly 4 KiB.
- A build that is started outside the repository does not see `.cargo/config.toml`, and gets jemalloc's own settings.

**Wrong guesses.** That any allocator with size classes would do: as they come, jemalloc was no better and mimalloc far worse. That no
buffer stayed large, as journal 040 took from one pair of profiles. That a new allocator would be faster.
