# 2861. The staying leader on many machines

**The question.** One machine runs five validators, and there a leader that stays has not lowered the worst window. It cannot run 150 at the main job's rate, nor 24 through a surge to 450,000 a second.
Do the staying leader, the new index and the higher limits hold there with objections on and everything that a bank runs, and what then sets the worst wait?

**The machines.** There were 36 of eight cores with IFMA, and six more for the load, in three sites 80 ms apart. Each had 1 Gbit/s to each other site, and the TCP buffers of the sizing guide.
They were very noisy: during the runs of 150, the median host withheld 6% of its processors' time, five withheld over 20%, and one 44%. **Each row is one run,** and the checker found no wrong answer in any.
"The first build" is d4ddd634 with 717799de, and so lacks batched admission. Neither new build has the fix of R901. 486dc0ef's node ran under the new lab, with `--protocol-version 3`.

## A surge among 24

```
epochal-lab host … --seed 901 --validators 24 --threads 8 --rate 30000 --warm-up 3 --seconds 14 --burst 2:12:450000 --drain 25
```

| In the order run | Thousands settled a second, from the surge's third | p50 | Worst-window p99 | Changes of leader | A validator's µs |
|---|---|---|---|---|---|
| The first build, `--deployed` | 327 | 2,019 | 10,672 | 4 | 8.1 |
| 486dc0ef | 398 | 1,190 | 9,120 | 19 | 7.2 |
| 1007ba50 | **448** | **354** | **1,313** | **0** | 8.5 |
| 1007ba50, `--deployed` | 334 | 1,673 | 11,783 | 4 | 7.8 |

Undeployed, the surge was followed in its second second, and nobody unseated the leader. The trial's objections had given 3.3 to 5.1 s.
**Deployed, it was not followed in either run.** The index was under 0.1 s behind. The archive was 3 to 5 s behind, and the first run failed for that at one validator.
The executors held requests back for 38 to 44% of the time, against 33% undeployed. In the first run a third of the stake found two leaders late. We did not trace whether the work of a deployment tips a starved quorum over, or an unlucky leader does. A validator used about three of its eight cores.

## The main job

| In the order run | p50 | p99 | Worst-window p99 | Changes of leader |
|---|---|---|---|---|
| The first build, `--deployed` | 357 | 704 | 1,248 | 19 |
| 486dc0ef | 291 | 977 | 1,522 | 154 |
| 1007ba50 | 296 | 925 | 1,920 | 32 |

The first row is the first deployed run of 150 that passed: neither the index nor the archive lagged. Its worst window was the load's first seconds. 486dc0ef with `--deployed` did not start within the lab's three minutes, probably because its index first imports 64 million accounts.

**The staying leader gained nothing here, because it did not stay.** In the last run 30 views were objected to. In 20 the first objection came from a seat that had timed out, and in 14 of those no other seat joined it. Such a seat votes no more in its view, so it asks for another.
Four or five validators share each machine, so among 150 some seat is always stalled. Each such objection trades a leader that works for one drawn by stake, and five times nearly every seat then found the new one late. Three such leaders in a row set the worst window.
The close came after the load had ended, since the roll call waited for three newcomers that took 98 to 118 s to be ready.

**What to try next, in order.**

1. A seat should not time out over a stall of its own, and a lone seat that has timed out should not end a term. The view loses little by it until the margin above a quorum is thin.
2. After an objection, pass over seats that are known to be slow, so that one change does not cost several.
3. The leader's checks held requests back for a fifth of the time, against 6% under rotation. With two threads, a leader that stays never gets a rest.
