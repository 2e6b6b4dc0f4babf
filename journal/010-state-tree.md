# 010. Leaves of 512 bytes, hashed sixteen at a time, and flushed in slow laps

**Problem.** The state is on every validator's path to a vote. Journal 005 measured 12 to 17 µs a transfer with 4 KiB
leaves, out of a budget of 20 for everything, and a flush every five seconds that stalled single blocks for seconds.

Measured with the `state_speed` example: two accounts and one client record a transfer, 600 transfers a block, three
blocks tentative, everything cached, flushing included. It leaves out the ledger's rules and the disk. One core of a
shared Xeon with AVX-512; µs per transfer, the median of three runs of 60 simulated seconds.

| Leaf | 1 million accounts, Zipf | 64 million, Zipf | 64 million, uniform | Proof, bytes |
|---|---|---|---|---|
| 256 B | 1.03 | 2.62 | 3.12 | 1,472 |
| **512 B** | **0.96** | **2.41** | **2.95** | 1,696 |
| 1 KiB | 0.98 | 2.47 | 2.98 | 2,176 |
| 512 B, one hash at a time | 2.80 | 5.04 | 6.35 | 1,696 |
| 4 KiB, one leaf at a time and nodes batched | 2.67 | 5.05 | 6.54 | 5,184 |

The other rows are commit `dd69e5f` with the three constants in `state_tree.rs` changed, or with `hash_each` calling
`keyed_hash` in a loop. One run of the 1 KiB row at 64 million took 3.80; all others were within 25% of their median.

**Choice.** 512 bytes stays. From 256 B to 1 KiB the size hardly matters. What matters is that a leaf fits one BLAKE3
chunk, so that sixteen different leaves can share the SIMD lanes, and that the tree is updated a level at a time, so
that its nodes can too. That takes `hash_many`, which `blake3` exports but does not document; its version is pinned and
a test holds it against `keyed_hash`. A cached page keeps its eight leaf hashes (6% more memory), so a write hashes one
leaf. The tree in memory starts at the pages, and still costs 64 bytes for 4 KiB.

**Tentative blocks.** Writes go in place, with an undo record. An overlay for each block would make every read search
the overlays and every commit copy; here only proofs, flushes and the rare rollback pay.

**Flushing.** A page is 4 KiB and a transfer's effects are 11 to 15 bytes, so the log is by far the cheaper place for a
change. Writing each changed page at once would take up to 245 MB/s at 30,000 transfers a second (arithmetic). A cursor
that goes round the dirty pages once a minute wrote, over three simulated minutes:

| 30,000 transfers a second | Pages, MB/s |
|---|---|
| 32 MB of state, Zipf | 0.5 |
| 2 GB, Zipf | 29.1 |
| 2 GB, uniform | 32.6 |

Each dirty page remembers the position before its first change, so the start of recovery moves with the cursor and stays
about one lap behind. With a mark for each whole lap it would be up to two.

**What it costs.** Zipf traffic saves almost no writes at 2 GB: in a minute its tail touches nearly every page. Once the
state is larger than the cache, nearly every cold account costs a page read and a page write, whatever the policy.

**A minute was too short.** Twelve validators with 2 GB each, at 10,000 a second, filled the disk that they shared with
scattered 4 KiB writes: 140 MB/s, and 30% of the processors' time spent waiting. Three newcomers on that disk copied at
10 MB/s. With a lap of five minutes they copied at 56 MB/s, which was then all that the disk would take (one run each, with
other work on the machine). The price is five times as many effects to redo after a crash, which [journal 022](022-large-state.md) times.
