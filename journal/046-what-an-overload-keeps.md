# 046. Where the rest of an overload's rate goes

**Problem.** Ten seconds of overload keep 83 to 90% of the best rate under a climbing load, but only 71 to 79% of the best five seconds of
the same run, by which `bench/overload` judges ([journal 041](041-a-cheaper-storm.md)). The target is 80. We looked for one cause to remove.

There is none. From runs with and without the storm, and from setting an overload's seconds beside those of its clearing, roughly:

| Of the rate | Goes to |
|---|---|
| 9% | The onset. Windows open and the pipeline fills, and what is in flight at the tenth second counts for the clearing. Over 40 s this is a quarter as much |
| 8% | A dearer workload. In the overload every client sends, so a block has more keys and colder payers. The end of a clearing is a few large clients' backlog, with few keys |
| 7% | The storm of resends and reads itself |
| 4% | Taking the best of many five-second spans, against the mean of one |

Runs of the same code differ by 15% on these hosts, so each share is uncertain by a few points.

## What failed

| Tried | Result |
|---|---|
| Link-time optimisation across all crates | No gain |
| A window of one block | The ratio went from 70.0 to 72.7%, but only because the best fell. The rate in the overload fell 3% too |
| A longer calm before the overload, in case caches were cold | No change |
| Touching memory beforehand | Not built: page faults are about 1% of the time |
| Keeping decompressed keys between blocks | Not built: the batch verifier has no way to take them |
| Serving reads, or small clients, only after the overload | Rejected. It would improve the ratio by starving those who did not cause the overload |

**Choice.** The node stays as it is, and so does `bench/overload`. The cheap ways to pass are to lower the best rate or to change the
judge, and neither settles a transfer sooner.

**Wrong guesses.** That the storm was most of the gap: with none, a run still falls short of its own clearing. That the clearing shows what the
network can settle of its ordinary traffic: it is an easier load than any that was offered.
