# 2560. A validator with slow syncs sits out

Closes [R701](bugs/R701-a-slow-validator-keeps-leading.md).

**The problem.** Every proposal waits for its leader's disk and cosigner. A tester slowed one validator's syncs to 700 ms, among seven at three sites. The worst window's p99 was 1.5 to 1.8 s, against 0.5 to 1 s when that validator was killed.

**The rule.** A validator declines to lead while its syncs take over twice as long as those of the quickest quorum without it, and 50 ms more. Both figures existed already: each validator tells its peers the better of its last two syncs.
A sync that hangs gives no figure, so it counts for as long as QCs have gone on forming since it began. In a hiccup that all share no QCs form, and nobody declines. [R731](bugs/R731-sitting-out-on-stale-figures.md) later showed that the two figures must be of the same age.

| Considered | Why not |
|---|---|
| Judge by the last vote that was released, and keep the rest of the rule for late votes | Not built. That rule takes four terms, and stops once a quarter of the views are vacant. The slow validator here has 30% of the stake, so its own turns would have switched the rule off |
| Decline while a sync takes longer than the wait for a QC | Not built. Syncs of 150 ms are well within that wait, and already raise the p99 by two thirds |
| Compare our second worst of four syncs, which is steadier | Not built. Peers report their best of two, so on noisy disks everyone could find itself slower than a quorum |
| A margin of 100 ms | Built first. A cosigner whose syncs took about 150 ms still led now and then, with a p99 of 478 ms |

**Why vacant views need not limit it.** Liars can make a validator believe that its votes come late, which is why the older rule has that limit. They cannot lengthen its own syncs. They can claim quick ones, but a validator declines
only if a whole quorum is quicker, and a third of the stake in that quorum is honest and leads. At worst, with half of the honest stake on far slower disks, liars lead half of the turns.

**Figures.** The worst second's p99 in the simulator, in ms, with one seed. The validator has 30% of the stake, and its death gives 309. These runs had the margin of 100 ms.

| Its disk's syncs take | Before | After |
|---|---|---|
| 80 ms | 363 | 363 |
| 150 ms | 525 | 307 |
| 350 ms | 964 | 305 |
| 700 ms | 939 | 309 |
| 10 s | 940 | 312 |

```sh
testing/sim/variants/fast load --validators 7 --stakes 30,10,12,12,12,12,12 --round-trip-ms 80 --clients 50 --accounts 10000 \
  --rate 300 --warm-up 1 --seconds 14 --event 1000,slow-syncs,0,700
```

**On real processes** the validator sat out its turns, in four runs with a debug build on a crowded machine. In the quietest, no second's p99 was over 437 ms, against about 370 before the fault.
The other three had seconds of over 700 ms, and one of those began at 600 ms with no fault. A run in which the validator was killed had 513 ms. So the simulator is the better evidence.

**What is left.** A disk that turns slow in the middle of its validator's term still costs that one term. If the quorum needs the slow validator, it leads as before.
