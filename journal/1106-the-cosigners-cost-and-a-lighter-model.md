# 1106. What the cosigner costs, and a lighter scale model

## The runs

These are three alternating runs of each commit, on an idle 32-core EPYC without IFMA. Times are in milliseconds.

| | ead17edc | 1b93e7e4 | Target |
|---|---|---|---|
| The scale model, with five validators in three sites at 30,000 a second: worst-window p99 | 431, 433, 408 | 6,516, 8,302, 5,998 | |
| The same: p50 | 228, 228, 228 | 230, 227, 230 | |
| Four validators in one site at 30,000 a second, while a newcomer falls 8 s behind: worst-window p99 | 122, 105, 121 | **5,332, 5,332, 6,123** | 400 |
| The same: p50 | 56, 55, 58 | 56, 54, 65 | |
| Four validators in one site at 2,000 a second, with syncs of 0.3 ms: p50 | 23.9, 23.7, 24.4 | 23.1, 22.5, 22.8 | At most 3 more |
| The same, with syncs of 5 ms | 55.8, 55.5, 56.3 | 56.3, 55.9, 58.3 | At most 3 more |

1b93e7e4 has no cosigner, so the last two rows give the cosigner's cost: about 1 ms with fast syncs, and none that shows with slow ones. A cosigner on another machine adds its round trip, which was not measured.

```text
taskset -c 0-15 bench/main-job

printf 'at_ms,action,validators,value\n2000,join,4,1000\n12000,pause,4,\n20000,resume,4,\n34000,close-epoch,,\n' > join.csv
epochal-lab run --out DIR --validators 4 --rate 30000 --seconds 40 --threads 2 --events join.csv

bench/slow-syncs/run --sync-ms 0.3 5 --bin NEW OLD --validators 4 --rate 2000 --seconds 8 --data /dev/shm/homes
```

## The cosigner

It may add 3 ms to the median in one site. With syncs of 0.3 ms the median run went from 22.8 to 23.9 ms, and with syncs of 5 ms from 56.3 to 55.8. The second shows that the node's sync and the cosigner's do
[overlap](1071-a-cosigner-for-every-validator.md#choices-inside-the-design): one after the other, they would add at least 5 ms. At 2,000 transfers a second, a validator's processor time for a transfer rose from 344 to 393 µs.
The builds differ in more than the cosigner, and it is reached over loopback.

## The scale model

**Problem.** [The first model](1011-a-guard-on-the-main-job.md) had ten validators and two newcomers. It was first run on a 32-core EPYC whose host was short of processors, alternating 1b93e7e4 with 2e423a7b, which has cosigners and no throttle. A run lasted 95 s.

| | 1b93e7e4 | 2e423a7b |
|---|---|---|
| Worst-window p99, ms | 13,814; 11,558; 8,402 | 13,631; 1,137; 951 |
| p50 | 544; 798; 404 | 890; 408; 428 |
| Seconds that the virtual processors waited for the host's | 677; 842; 484 | 893; 501; 515 |

In its first run the new code looked as bad as the old, and the load generator fell behind. At this rate a node takes 1.8 cores without IFMA, so twelve nodes and the load need about 24 cores.
A guard that needs most of its machine measures the machine, and that made it a poor one.

| Option | Verdict |
|---|---|
| A lower rate | Not run. The throttle let about 10,000 transfers a second through, so a rate near that would hide it |
| **Five validators, of which one is replaced** | Chosen. It is still a fifth of the committee, at the same rate and distances |

The state is halved too, and the run is 40 s in place of 65. It takes about 13 cores under load, and 57 s in all. On 16 cores of an idle machine it gave 5,998 to 8,302 ms at 1b93e7e4 and 408 to 433 at ead17edc, so it still shows
the regression. That machine's host was quiet, so the steadier figures are not all the lighter model's doing.
