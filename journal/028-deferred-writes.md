# 028. Keep the changed words, not their pages

**Problem.** Four validators with 8 GB each could not hold 3,000 uniform transfers a second, and a busy disk had been blamed
([journal 022](022-large-state.md)). On a quiet one they settled 1,606 a second, with a median wait of 31 s. The disk was doing
about 17,000 writes a second, as many reads, and only 55 syncs. `fio` on such a disk, direct I/O, one run of 4 s each:

| | A second | A sync of a log beside it |
|---|---|---|
| Scattered reads of 4 KiB | 131,685 | 0.2 ms |
| Scattered writes of 4 KiB | 8,142 to 22,288, by how often they are synced | |
| Both at once | 23,682 and 21,799 | 3.0 ms |
| Writes of 1 MiB in order | 1,249 | |
| Scattered reads, beside 100 MiB/s of those | 71,583 | 0.2 ms |

The run needs 24,000 scattered writes a second, one for each account touched. No tuning of the cache could have met it.

**Options.**

| | |
|---|---|
| Write each page as it leaves the cache (9be90b0, measured before a rebase) | 1,606 a second; 31,583 never settled; receipts 7.5 s after a restart |
| **Keep its changed words, and write whole stretches later** | All 2,990 offered; median wait 30 ms; 2.6 s |
| Append pages to a log of their own, with a map | Not built. It needs spare space, a cleaner, and a map that survives a crash |
| Bridge the gaps between the cache's dirty pages | Not built. They are 13,000 among two million, so there is nothing to bridge |

**Choice.** A word in a `BTreeMap` is over a hundred times smaller than its page, so a fraction of the tree's memory holds one
for every second page of the state. By then a stretch of the file is worth one large read and one large write. The words are
already in the log, so nothing new has to survive a crash but a position for each of 32 bands. All of it is inside `storage`.
[state.md](../docs/internals/state.md#when-the-state-is-over-twice-the-cache) has the rules.

**What it costs.** About as many bytes are written as before, and as many again are read. One ledger alone is no faster, since
it waits for its reads: 29,640 and 34,840 Zipf transfers a second at 12 GB, against 34,640 on another machine before. With 1 GB
it writes 1.7 times the bytes, because the cache used to absorb many of them. A hot set that fits the cache, in a
state that does not, is written more often than once a lap. Pruning waits for a round. A node whose state grows past twice
its cache defers nothing until it is restarted.

**Wrong guesses.** That the disk was only busy. That the page cache was being squeezed out: anonymous memory was high because of
the backlog, and not the other way round. That pages should be asked for earlier; it was not needed.
