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

**Open.** [docs/sizing.md](../docs/sizing.md) has the figures.
- With 8 GB each, that run failed, and again when it was repeated to watch the disk. In the second the disk took about
  17,000 writes a second while the validators settled almost nothing, so other work was filling it. That need not be the
  whole cause: with 150,000 transfers waiting and being retried, the rate stayed far below what was offered.
- Memory rose all through the soak, more and more slowly. Connections that clients leave open after a failover explain the
  large steps, by their timing, but not the last 20 MiB.
- Pages are asked for when a block is executed. Asking when it arrives would hide the wait behind its signatures.
- A start writes every page that it redoes before the node votes. It could keep them as dirty pages of the cache instead.

**Wrong guesses.** That direct I/O was needed (journal 005). That bounding the dirty pages bounded the cache.
