# 3201. A newcomer's first block, and what is left of the close

## The problem

`bench/main-job` alternated with 486dc0ef on a quiet 32-core EPYC without IFMA. The calm seconds had improved by 100 ms, and the figure by only 24.

| Three runs each | 486dc0ef | 1bd784cf | The same, `--deployed` |
|---|---|---|---|
| The p99 of most calm seconds | 320 to 365 | 231 to 246 | 236 to 260 |
| The p99 of the close's second | 410, 423, 518 | 465, 443, 413 | 469, 453, 417 |
| The worst window | 363, 382, 440 | 390, 358, 350 | 399, 390, 360 |

So the close alone now sets the figure. A window's p99 leaves out the slowest 100 ms of requests, and a close holds up about 200 ms of them.

## The trace

These are three more runs there, with `--deployed --trace`, at 422b726c, which has the script. Times are in ms from when the first validator entered the new epoch. The first run shared its host with other work.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| The closing block is proposed | -181 | -179 | -190 |
| The next leader sees it committed | -17 | -25 | -43 |
| It enters the epoch, and proposes | 14 | 2 | 1 |
| **Its first block leaves** | **101** | **47** | **24** |
| That commits at the distant sites | 255 | 187 | 183 |
| The worst window | 468 | 362 | 341 |

All else was hops of 40 ms, with 5 to 25 ms of checks between them. The next leader is the newcomer, and [only a validator that signs the checkpoint opened its term ahead](2724-a-real-close-traced.md). So its first block waited for its log, its keyring, its record and its cosigner's disk, in turn.

## The options

| | Why not, or why |
|---|---|
| The first leader is never a newcomer, or the old leader carries on | A view's leader must follow from the checkpoint alone, which does not say who sat before. That is a new format for every verifier. By the trace, carrying on would save about 65 ms more, since the old leader sees the commit first |
| The first leader proposes the carried payloads before the checkpoint is certified | It would save about 40 ms more. But it signs for an epoch that the node has not entered, and the orderer would have to adopt those blocks. We did not build it, since nobody could have tested so deep a change of signing before the release |
| A validator signs the checkpoint when it confirms the closing block | It would save a hop. But that block may never commit, and an honest validator would then sign two checkpoints |
| **A newcomer opens its term ahead too** | It is the save that the model `fences` already has, with no share to release |

The newcomer's save does not wait for its log, since a proposal promises nothing about that.

**A near miss.** The first design recorded the checkpoint's digest, as a signer does. But a node pins a checkpoint that it has signed, so an observer that was shown a forged close would have pinned it. The record now says only that a term was opened.

## What it gains

With five simulated validators at 10,000 a second and syncs of 4 ms, three seeds went from 310, 280 and 290 to 294, 269 and 269.

On an idle machine, the worst window of `bench/main-job` went from 390, 358 and 350 at 1bd784cf to [337, 339 and 347 at a30b21b6](3210-one-machine-beside-the-last-release.md#the-scale-model), and with `--deployed` from 399, 390 and 360 to 341, 336 and 340. The two commits did not alternate and differ by other changes too, so the gain may not all be this one's.
