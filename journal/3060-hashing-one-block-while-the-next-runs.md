# 3060. Hashing one block while the next runs

**Problem.** In a surge to 450,000 a second, [executors held requests back](2861-the-staying-leader-on-many-machines.md) for two fifths of the time, while most cores were idle. One thread ran a block's rules, and then
waited through about ten forks while the block was hashed. [Journal 2862](2862-the-executor-and-the-signatures.md) named the cure, and left it.

## The design

The rules need nothing that hashing makes. So the executor's thread ends a large block by copying each leaf that the block wrote, and a *hasher* does the rest.

| What was in the way | Now |
|---|---|
| A page's hashes lay in its frame | They are in an arena of their own, behind one lock with the tree. A hasher holds that only to climb from the leaves |
| A page that is missed in mid-block needs the tree | It needs only its own hash, which no unhashed block can have changed, because those blocks' pages stay cached. So it waits for the lock, and not for a block |
| Proofs, flushes and chunks need the tree | They read committed hashes, which are older than any unhashed block |
| Feeds are written into a block that has ended | The block writes each record that may change, as it stands. That gives it an undo record and pins its page. The true value overwrites it before the next block reads its own feeds |
| A roll-back, or a proof of a payment, meets a block that is being hashed | A block's hashing is a lazy value. Whoever needs it first computes it, and others wait. So no result depends on which thread ran, or on whether a hasher ever woke |

Two hashers take turns, and only the climb waits for the block before. A fork that waits for a thread which lost its core now holds up one stage of one block, while the rules and the other hasher go on.

The executor runs at most three blocks ahead. It hashes a block itself if that wrote under 8,192 records, which is about 2,500 transfers, or under 512 in a backlog. It does so too while its cache is overfull, since pages can be shed only when the tree has every write.
**So a state that is far larger than its cache gains nothing.** Its disk is the limit there.

## Measured

`transfer_cost` ran on a 32-core EPYC whose load was 40 to 55, mostly with the old and the new build side by side. The old one had four threads, and the new one two hashers of two. The cells are µs for a transfer, and both builds reach the same head.

| Accounts, Zipf | Block | Before, by the clock | Now | On the executor's thread now | Processor time before | Now |
|---|---|---|---|---|---|---|
| 64M | 12,000 | 0.92, 1.02 | 0.68, 0.66 | 0.67, 0.65 | 1.99, 2.07 | 2.02, 2.08 |
| 64M | 4,000 | 2.14 | 1.47 | 1.20 | 3.23 | 3.61 |
| 1M | 12,000 | 1.17 | 0.81 | 0.62 | 2.06 | 2.01 |
| 1M, on one thread | 500 | 2.09, 2.75, 2.73, 3.17, 3.14 | 3.06, 2.69, 3.07, 3.81, 3.62 | | | |

**The aim of 0.6 µs is just missed with the largest blocks, and by half with blocks of 4,000.** Nothing ran on a quiet machine. **Small blocks cost about a sixth more,** which is 0.2 ms for 500 transfers: each feed's records are now written twice, and the block's own records are copied for the directory.

What is left on the thread is waiting for accounts (a fifth), copying leaves (a sixth), the rules with their look-ups (over a third), and the commit, the sort and the feeds' records.

## What failed, and what was not built

- **Copying every block's leaves.** One path for all sizes seemed safer, and made blocks of 500 take 2.7 µs in place of 1.85. Now only a block that leaves the thread is copied. That also gives the tests two paths to compare.
- **Wrong guess: that fewer forks were the cure.** A helper loses its core in proportion to the time that it runs, however that is divided. Stages that need not wait for each other are what helps, so the forks within a stage stayed.
- **Wrong guess: that proofs were a tenth of the executor on many machines.** That time in `Undo::find` and `rewind` was flushes, which searched every speculative block for each page. They now search each once. That was not timed.
- **Reads are still proved on the executor's thread.** A proof needs the lock and the speculative blocks' undo logs, and costs a few µs. It matters only at a node that takes most of a network's reads.
- **Moving the tree to the hasher and back,** with no lock, would have made every cold page and every proof wait for a whole block.
- **Rules that write to an overlay,** over pages that both threads read, would save the copy. It would cost a table look-up for each read, and a second way to load pages.
- One pool for all hashing threads can deadlock: a thread that waits for its helpers takes up the next block's job, which waits for its own.

## Tests

`ledger/tests/rules/pipeline.rs` takes random histories of every operation, with expiries and closes. Real threads hash the blocks in any order, or never, among roll-backs, proofs, chunks, flushes and restarts, with caches from nothing to ample. Each result must equal that of one block at a time.
The roots of earlier releases are unchanged. The simulator has one hasher, with no helpers.
