# 1220. The ledger near its floor

**Problem.** After [journal 1110](1110-the-executors-serial-time.md), a transfer among 64 million accounts still took 2.4 to 2.8 µs, of which 0.7 to 0.9 was
serial. The floor is about 1 µs, and the aim for the serial part is 0.5. A profile showed four costs: waiting for memory while pages were rehashed, five
compressions that ran one at a time, two sorts, and varints.

**The test came first.** The vectors ran only transfers, closes and a recovery. `ledger/tests/old_roots` replays 247 pairs of an operation and an outcome,
and some large blocks, against roots that 1b93e7e4 computed. It holds the requests themselves, since a generator changes with each new operation.
It has no `Evict` or `Acquit` that was accepted.

## What each change gains

`transfer_cost` on one thread, in µs of processor time for a transfer. The builds ran in turn, and every run is listed. The machine's load was 50 to 100
on 32 cores, so **a difference under 0.2 µs is noise**. A temporary patch timed the parts that threads could share, and the rest is serial. Each
row adds one change, and all end at the same ledger head.

| | 64M uniform, blocks of 20,000: serial | In all | 1M Zipf, blocks of 1,000: in all | 1M uniform, 256 to a request: serial | In all |
|---|---|---|---|---|---|
| 1b93e7e4 | 2.49, 2.60, 3.44 | 4.47, 4.59, 5.75 | 2.59, 3.21, 4.08 | 0.79, 1.09, 1.16 | 1.42, 1.81, 1.88 |
| Journal 1110 | 0.80, 0.67, 0.88 | 2.66, 2.39, 2.81 | 2.28, 2.47, 2.44 | 1.17, 0.73, 0.76 | 2.02, 1.47, 1.48 |
| Arenas and tiles (30e7cf4a) | 0.66, 0.73, 0.85 | 2.22, 2.46, 2.63 | 2.16, 2.49, 1.92 | 0.55, 0.52, 0.56 | 1.27, 1.25, 1.29 |
| Feeds and entries in lanes (fb3f1ee8) | 0.63, 0.80, 0.73 | 1.65, 2.06, 1.89 | 2.18, 1.96, 1.84 | 0.54, 0.56, 0.40 | 1.09, 1.11, 0.87 |
| Varints and sorting (1fdb0b2b) | 0.67, 0.80, 0.83 | 1.58, 1.81, 1.95 | 1.75, 2.14, 1.56 | 0.60, 0.62, 0.44 | 1.05, 1.09, 0.82 |
| Transfers read in place (106b970f) | **0.55, 0.59, 0.59** | **1.44, 1.51, 1.45** | **1.66, 1.59, 1.36** | **0.34, 0.30, 0.31** | **0.81, 0.75, 0.75** |

30e7cf4a has four changes that were not timed apart: huge pages, tiles, a page's inner hashes kept with it, and one undo record for each
address. The gain of 1fdb0b2b is within the noise.

## Why these designs

- **Arenas.** `memmap2` and `bytemuck` give huge pages with no `unsafe` of ours, and leave [the allocator](043-the-allocator.md) as it is. An arena's first 8 MiB
  has small pages, so a small state costs no more memory. A fetched page is now copied once more, on the executor's thread.
- **Tiles.** Each level of the tree had its own look-ups, its own fork and its own joining of results. Seven levels now share them.
- **A compression function of our own.** The five lone compressions were 20% of the profile, and the forty in lanes 12%. Three of the five end in part of
  a block, which the lanes of `blake3` cannot take, and padding would change the roots. So `simd_hash/uneven.rs` has the function on `fearless_simd`. Its test compares
  every length up to 1,099 with `blake3`, on each set of instructions that the processor has. It was timed only with AVX-512, and has not run on ARM.
  **It was taken out again**, and is in fb3f1ee8. A second copy of a hash on which all validators must agree is too much risk for its gain, which is at most the 0.4 µs of its row, and none of it serial.
  The last blocks go through `blake3` one at a time again. The totals in the table were measured with it.
- **No second path for a transfer's rules.** Only decoding is skipped. Every transfer still goes through `accounts::pay`.

## What failed, and what was not built

- **A radix sort** (b1d705b7). In a node, Rayon's sort was a tenth of the executor's thread. With 1M uniform accounts and blocks of 20,000, `radsort` took the
  serial time from 0.35, 0.42, 0.37 to 0.45, 0.41, 0.51, and the whole from 0.89, 1.01, 0.93 to 0.98, 0.91, 1.08. It was taken out again.
- **Wrong guess: that huge pages would be the large gain.** It was about a tenth, with the tiles. We did not check how the host backs this virtual machine's memory.
- **Wrong guess: that decoding was small.** No symbol of it was above 1%. Its cost was spread over `memmove` and the allocator, since an `Operation` is large.
- **Hashing one block while the next runs** was not built. The pages that are being hashed would have to be copied or locked, and a vote waits for its block's
  root in any case. It would help only a backlog.

## In a node

One run each, of four validators on the busy machine, at 47bc55e3. Both passed the checker.

| | Settled a second | The executor's thread, µs | Hashing threads | Log lane |
|---|---|---|---|---|
| `--threads 1 --rate 30000 --clients 200`, on four cores | 29,785 | 2.6 | | 0.84 |
| `--threads 6 --rate 1600000 --clients 50 --transfers-per-request 256 --skew uniform` | 766,000, and about 1,000,000 once no more were offered | 0.73 | 0.23 | 0.05 |

The log lane's time is mostly the kernel's, for syncs. Its index takes 0.08 µs, so it was left alone. With bundles the executor still does three
quarters of the ledger's work itself, probably because the hashing threads wake late on a busy host. A block forks six times or more, so fewer forks are the next thing to try.

**Neither aim is shown:** 0.5 µs of serial time, or 1,500,000 bundled transfers a second. None of this has run on a quiet machine.
