# 018. The simulator: cheap signatures, a witness, and planted bugs

**Problem.** 100,000 seeds must pass in minutes, on the code that ships, and we must know that a seed can fail.

**Signatures.** The same 100 seeds took 131 s of processor time with real curves and 12 s with toy ones. The builds also
differ in optimisation, level 1 against 2.

| Way to replace them | Verdict |
|---|---|
| A cargo feature | Features unify across a workspace build, so it could reach `epochal` |
| A `--cfg` flag | Safe, but puts forgeable signatures in `protocol`'s source |
| `[patch]` on `blst` | The batch verifier's library depends on `blst` too |
| **An altered copy of the workspace** | Chosen. The shipped code holds no trace of it, and planted bugs need a copy anyway |

**Planted bugs.** A patch and a build for each would cost 58 builds. Instead each rule is named by its text and compiled
behind a switch, so one build serves all. A run takes a minute on ten cores. All 58 are caught, and none is excused as
redundant.

Waiting for a weakened rule to fork the log would need an attacker with perfect timing, and `spec/ordering.py` already
finds those. So a witness restates the rules, and objects to the first improper signature. It catches 22 of the 58. Two
bugs are caught only because a check restates them: the model finds no fork when a justify need not be an ancestor, and
a replica never offers a second checkpoint to be signed, though the audit does.

At first nine bugs got past every script. Two needed a liar that begins its term on an older QC, while message filters
pile up certified branches. Random forging was too weak: one malformed block gets the forger shunned for a second. The
rest needed a script of their own, a sharper one, or a second guard broken as well.

**Results.** At ddf8eb4, seeds 100,000 to 121,999 passed, at 94 ms of processor time each, and so did 1,000 handovers in
a row (1,133 simulated seconds, two minutes of one core). No seed has broken safety.

**Bugs found.** The first two have tests in `regressions.rs`, and are planted again to show that those tests can fail.

1. After any start, peers went on believing a validator's early "I cannot lead" until its next ping, and skipped every
   live leader meanwhile: forty views in 0.18 s, each with its fsyncs. A first transfer took 429 ms. A validator now
   says when it becomes able to lead, and the transfer takes under 100 ms.
2. A receipt read from disk while the node gave up its state for a copy was sent as from position 0 (seed 7353).
3. Every save of the keyring read and scanned 2 MiB, on the lane that votes wait for. It was half of the simulator's
   profile. Only what was written is now erased, and a test in `storage/src/signing.rs` counts the bytes.
4. An observer that met damage in its newest log segment never repaired it while the network was idle: ending a segment takes
   a sync, and only votes asked for one. Seed 55375, the one failure in the first 100,800.

**Slow, but within bounds.** A copier that has lost its trail of effects waits 8 s before it starts again. If a bare
quorum needs that node, commits wait too: 14 s in the worst seed examined, against a limit of 30.

**Wrong guesses.** The first stall was the toy signature's fault: it ended in zeros, and a leader tells requests apart
by the ends of their signatures. Seven "lost" entries were receipts that left just before a simulated crash swallowed
the write that the checker was watching for. One "early" close was an evicted member's wish, which the checker
remembered and the ledger rightly did not.

**Tests changed after they failed.**
- The coverage test never crashed a node at `FoundEvidence`. Twins now set that trap.
- The determinism test asked seed 1 for 1,000 lines and, after the draw changed, got 917. It now compares five seeds,
  that one among them, and asks for 5,000.
- With the limit cut to 10 s as an experiment, most slow seeds were clients that kept choosing silent nodes. Most
  retries now go to the node that last answered. The limit has always been 30 s.

**A second pass over 101,400 seeds**, at 91ccfca, found two stalls of a bare quorum. In seed 5395 too few had signed to choose relays
among them, so the leader chose among all, half of whom were silent. In seed 65529 a copier began at a commit that only one server
had heard of. That server went, and the others could commit no further without the copier's vote. Each now has a script.

**A third pass over 100,800 seeds**, at e8d2ca8, found one more. In seed 28454 a bare quorum needed a node that was replaying, and a cut
had left most of its links up and dead. It drew a peer at random for each question, and waited out a long timeout on a silent one each
time. It now passes over seats that owe it a pong (e218c73), and a script counts whom it asks.
