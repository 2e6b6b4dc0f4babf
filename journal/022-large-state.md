# 022. A state that outgrows memory

**Problem.** A block's missing pages were read one after another on the replica's thread, and containers often forbid io_uring.

**Ways to overlap reads.** Random pages of a 2 GB file, from a throwaway C program; single runs on a busy machine.

| | Pages a second | CPU µs a page |
|---|---|---|
| `O_DIRECT`, 1 thread | 11,304 | 46 |
| `O_DIRECT`, 16 threads | 54,726 | 38 |
| `O_DIRECT`, 32 threads | 81,075 | 27 |
| `WILLNEED` for 256 pages, then read and drop each; 1 thread | 62,579 | 8 |

**In the ledger** (846d8d5, by `PAGE_MODE`). 12 GB in 1 GB of memory, Zipf, three runs each in turn, at load averages of 53 to 81.

| | Transfers a second | Pages read for each |
|---|---|---|
| One after another | 6,375; 6,675; 4,575 | 1.12–1.18 |
| **`WILLNEED` first** | 14,100; 14,925; 10,575 | 1.15–1.18 |
| And `DONTNEED` after | 16,200; 15,975; 16,350 | 1.06–1.07 |

**Choice.** Advice, which needs no threads or aligned buffers, and which the simulator's disk ignores. Dropping pages was
faster under a tight limit, and is left out all the same: a limit bounds the page cache without it, and with no limit it
would throw away a second cache from everyone whose `cache_mib` is too small. Old log segments are dropped.

**A backlog filled memory.** The first run of `bench/large/validators`, with 2 GB each, ended with all four killed for want
of memory, twice. Each uniform transfer in a tentative block pins two pages, 58 times its own size, and a leader drained its
backlog in blocks of 512 KiB. It now sizes them to the room in its cache (5bc930d), and the same run peaked at 308 MiB.

With 8 GB each it still failed, for another reason: [journal 028](028-deferred-writes.md).

**Memory rose all through the soak.** We ran it with its faults at three times the pace, and one validator under `heaptrack`. Nothing
leaked: the live heap was 79 MB from the sixth minute, and 89 after one step. Several bounded things are slow to fill: the effects
kept for copiers (15 MB, of which 8 were counted), chunks read from the archive (12), a table for Reed-Solomon that is made on first
use (8, the step), and clients' connections. But the process held 162 MiB, and was still growing. The archive sent and read back
segments in buffers of 8 and 4 MiB, and once glibc has had such a buffer back, it serves all that size from heaps that it seldom
trims. Anonymous MiB, the most in a minute; one validator each in one run, and for the last row four in another:

| | Minute 7 | Minute 13 |
|---|---|---|
| glibc | 117 | 164 |
| glibc, one arena | 99 | 109 |
| glibc, its threshold for `mmap` fixed at 128 KiB | 82 | 101 |
| jemalloc | 111 | 134 |
| mimalloc; and without huge pages | 174; 130 | 220; 157 |
| **glibc, buffers of 1 MiB, and effects without spare room** (aba3901) | 90 to 94 | |

Small buffers need no `unsafe` and no setting, and do not put a system call on every block as a low threshold would. S3 takes no
part under 5 MiB, so a node that archives there will keep more. What is left is high-water marks: a stall adds a few MiB, and
only some of it comes back. When a build starved that last run of processor time, its validators reached 131 to 145 MiB.

**The redo** visited the file once for each million words, and wrote every page that it touched. A lap at 30,000 transfers a
second is up to 27 million words, so that would have been as many passes. It now gathers words by chunk, in the memory that the
cache will have, and a lap also ends after 30 million records (9be90b0). The old redo was never timed at that size.

**Open.** [docs/operate/sizing.md](../docs/operate/sizing.md) has the figures.
- After a whole lap at that rate, four validators on one disk took 16.6 s to give receipts again, which the lab calls a stall. A
  start writes the pages that it redoes, and then reads them back to fill the cache. It should hand them over as dirty pages,
  and [now does](035-redo-in-memory.md).
- Pages are asked for when a block is executed. Asking when it arrives would hide the wait behind its signatures.

**Wrong guesses.** That direct I/O was needed (journal 005). That bounding the dirty pages bounded the cache. That the soak had
found a leak.
