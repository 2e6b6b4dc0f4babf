# 2862. The executor and the signatures: what is left

**The aims** were 0.6 µs on the executor's thread, 5 µs for a signature without IFMA, and 5.5 µs for a follower in all. None is met.

## Where a validator's time goes

This is 3335fcb7 with four validators, `--bulk` and an archive, at about 220,000 a second. The machine had IFMA and was crowded, which adds about a third to each figure.

| Thread | µs for a transfer | Its largest parts |
|---|---|---|
| Workers | 5.4 | The curve's arithmetic, in its library, is about two thirds. Looking up signatures that were verified before is 0.3 |
| Ordering | 1.8 | [Admission](2761-admission-in-batches.md) has since taken a quarter off |
| The executor and its hashing threads | 1.3 and 0.75 | The rules are about half of its own thread, and mostly wait for memory |
| The archive | 1.2 | [Checking a segment](2860-an-archive-that-keeps-up.md) before it goes |
| Clients, peers, the scrub and the log | 1.0, 0.55, 0.3 and 0.25 | |

No function outside the curve has over 2% of the whole. Among 24 machines a validator took [7 to 8.5 µs](2861-the-staying-leader-on-many-machines.md).

## The executor

`transfer_cost 1000000 zipf 4 20000` ran on three idle machines of eight cores, in turn with and without a change. The cells are µs by the clock.

| | First machine | Second | Third |
|---|---|---|---|
| As it is | 0.80, 0.91, 1.11 | 1.02, 0.78, 0.70 | 0.51, 0.55, 0.64 |
| The log's tree is hashed beside the feeds too | 0.85, 0.98, 0.99 | 0.86, 0.82, 0.74 | 0.51, 0.65, 0.74 |

That gains nothing, so it was taken out. It is in 174b1580, with a change that shares a batch of proofs among the hashing threads. That one was never timed, and would matter only at a node that takes most of the reads.

On a crowded machine, eight threads took as long as one for blocks of 12,000, and used 1.8 times the processor time. A block forks about ten times, and each join waits for whichever thread lost its core.
That is the likely reason why executors hold requests back for a third of the time in a surge on noisy hosts, while most cores are idle.

**Hashing one block while the next runs** would cure that, and was not built. The pages' hashes would have to leave their frames, each written leaf be copied, and a page that is missed in mid-block wait for the tree. The feeds would be written into a block that has already ended.
A slip there gives validators different roots, and two other changes to the same code were under way. It should leave the rules alone on the thread, at about half of today's time.

## Signatures without IFMA

Sending the x coordinate of R would halve their cost. `curve25519-dalek` 5.0.0 has no public way to make a point from its coordinates, so it needs a patched library, and we left it.
