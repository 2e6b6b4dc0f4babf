# 1422. The main job, and 150 validators with cores to spare

**The questions, written before the runs.** Frozen leaders are now found sooner, the scrub no longer bursts after a close, and a leader's checks grow with the rate. Is the main job's worst window now under 650 ms on 36 machines?
And 150 validators on those settle 107,000 a second for want of cores: with over twice as many, do they carry 200,000 through a handover, and what is their peak? One machine has neither the sites nor the cores.

**The worst window met its target in two runs of three, and only on machines with IFMA. 78 machines carry 200,000 a second through a handover, with a worst window of 2.8 s.** [The performance page](../docs/reference/performance.md) has every run of c5331648.

## Two sets of machines

The first set turned out to have no AVX-512, and its run had a p50 of 451 ms where we expected 280. That could have been a regression, so we ran the earlier code on the same machines. We then took another set, which had IFMA, as those of [1132](1132-the-main-job-with-site-relays.md) had.

| One run each, without AVX-512 | c5331648 | Before these changes |
|---|---|---|
| p50; p99 | 451; 1,017 | 513; 2,399 |
| Worst-window p99 | 1,443 | 3,964 |
| Transfers that were sent again | 18,421 | 32,945 |
| µs for a transfer, at each validator | 32.8 | 32.2 |

The control was 5688d974 with spare stake added, built without link-time optimisation, on another seed, and with the new SDK. So it shows only that there was no regression. These machines used 5.8 of their eight cores, and the second set 4.4.

| With IFMA | c5331648 | 4b04c57f, on other machines |
|---|---|---|
| Worst-window p99 | 897, 557, 468 | 1,224, 894, 546 |
| p50 | 268, 259, 257 | 290, 280, 275 |
| µs for a transfer, at each validator | 23.8, 23.6, 23.5 | 25.7, 25.9, 25.4 |
| Cores of eight that the hosts withheld: the mean machine | 0.63, 0.51, 0.44 | 0.38, 0.23, 0.25 |
| The worst machine | 3.9, 2.5, 1.7 | |

**The worst window follows the most starved machine, and no longer the close.** Sampling every third second, the slowest ones of the first run came at about 12 and 54 s, and those after the close at 100 s were ordinary but one. The three runs are in the order of their worst machine's loss.
Three runs cannot prove that. A starved machine serves 3% of the clients, who wait 500 ms before they turn elsewhere ([1340](1340-what-a-failed-view-costs.md#what-is-left)). That is the next thing to change.

## 200,000 a second

A quiet second had a p50 of 300 to 320 ms and a p99 of 470 to 600. The p99 was 3 to 6 s in the first five seconds, in which the newcomers started, and 1 to 3 s in the seven from the roll call on. It was already 3.7 s just before the newcomers, so they are not the whole cause.
We did not trace either. Executors held requests back for 19% of the time, against 3 to 5% in the main job, and the view's budget for 8%.

**We did not offer 500,000.** A transfer took 8.1 µs at each validator, so that rate needs four busy cores each, and they had 3.5 with the newcomers. And one leader at a time [stops short of it](1320-what-holds-real-machines-back.md#the-roofline-now) with eight.
