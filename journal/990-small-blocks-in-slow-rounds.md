# 990. BUG: O31, small blocks in slow rounds hold a backlog for over 30 s

**Fixed for slow disks by [1252](1252-a-beat-and-slow-rounds.md).** It costs time. Nothing is dropped. It is [O8](907-a-burst-on-a-starved-host.md), made worse by a small cache.

**How it showed.** `bench/audit --settlement 4041` at acd8a626, at a load of 75 to 154 on 32 cores, with two liars and a cache of 4 MiB. Transfers waited for up to 61.5 s, and over 30 s of that was outside the faults.

**Cause.** The log was slow. Its blocks were full, so the Rust SDK and its endpoints were supplying it.

- Every wait of over 30 s was the large client's. The other 39 waited for 25.3 s at most, since [they pass it](087-overload-in-the-sdk.md#why-the-largest-clients-wait-so-long).
- The faults left a backlog of 47,230 transfers, which took 54 s to drain.
- Meanwhile the log grew in steps of 825 entries, or multiples of that, with few exceptions. That is a full block: a leader sizes its blocks to [the room in its cache](022-large-state.md), which here is the floor of 2,048 pages, or 128 KiB.
- Only about one such block was committed each second. Each validator got under a tenth of a core, views timed out, and seven epochs closed.

A cache of the default size that is full allows 256 KiB.

**It is no regression.** The same schedule ran at both commits side by side, once for each cell. These are the longest waits.

| | fd2fe73b | acd8a626 | acd8a626, with a cache of 256 MiB |
|---|---|---|---|
| Four busy cores | 13.0 s | 10.9 s | |
| One core each | 38.9 s | 38.5 s | |
| Four busy cores, at a low priority | 73.2 s | 69.0 s | 47.6 s |

So a larger cache helps, and what then remains is O8.

**What was tried.** The simulator parts the two causes. With idle processors and disks that take 300 ms to sync, a burst of 60,000 waits for 53 s with a cache of 4 MiB, and for 12 s with one of 256 MiB.

| Built | Longest wait | Why it was not kept |
|---|---|---|
| A block that fills the cache's room counts as full, so the next is not paced | 51 s | Blocks came no faster |
| A floor of 4,096 pages | 25 s | It doubles what a block may hold beyond a small cache, and only moves the limit: with syncs of 400 ms the wait was 125 s |
| A floor of 8,192 pages | 13 s | It takes up to 32 MiB beyond the cache, and doubles the pages that a vote waits for at a node with a full cache of the default size |

None was run on real processes. The floor bounds memory, which a backlog [once exhausted](022-large-state.md), and an operator who has the memory can raise `cache_mib`.
No floor would end such waits: with syncs of 400 ms views time out, and the burst waits for 58 s even with the large cache.

**Test.** `load::slow_rounds_with_a_small_cache_save_a_burst_in_thirty_seconds` is expected to fail, with 53 s. The test before it shows that the processors are idle meanwhile, that all is saved in the end, and that a large cache keeps the limit.
