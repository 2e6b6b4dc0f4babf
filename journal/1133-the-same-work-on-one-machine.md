# 1133. On one machine, the faster parts do not show in the whole

**The question.** The ledger, the verifier without IFMA and the API were each made cheaper, and each was timed alone on a busy machine. Does a whole network gain on a quiet one?

**Hardly, in processor time or in rate.** Each pair below is three alternating runs. The first two pairs ran on a quiet 32-core EPYC without IFMA. [The performance page](../docs/reference/performance.md#on-one-machine) has the commands.

| | The newer commit | The older |
|---|---|---|
| **26e13722 against 1b93e7e4.** The scale model's worst window, ms | 375, 380, 372 | 8,242, 5,563, 6,798 |
| Its p50 | 221, 221, 219 | 231, 223, 226 |
| 16 validators at 30,000 a second: µs for a transfer | 38.0, 41.2, 39.9 | 39.2, 37.5, 40.2 |
| Their p50 | 141, 122, 123 | 153, 180, 156 |
| Four validators offered 300,000: settled a second | 116,573, 127,195, 128,091 | 124,339, 123,224, 124,974 |
| Their µs for a transfer | 35.9, 34.5, 33.6 | 34.3, 35.8, 35.9 |
| **a9a3838d against 823c4aff.** The scale model's worst window, with a p50 of about 220 for both | 400, 378, 370 | 380, 378, 396 |
| 16 validators at 30,000 a second: µs for a transfer | 38.2, 38.8, 38.0 | 43.0, 38.5, 38.4 |
| **6cd66dca against 1b93e7e4.** The worst window of the earlier model, with twelve nodes | 675, 552, 546 | 8,136, 8,720, 7,547 |
| Its p50. The newer commit took 5% more processor time | 268 | 260 |

**The worst window's gain is older than this work.** 823c4aff had it already, since it came with [the end of the throttle](1010-serve-a-newcomer-faster.md). The faster ledger, streams, site relays and the beat lie between that commit and a9a3838d, and together moved nothing.
Five validators are too few for site relays, and 160 ms of their median is distance.

**Our wrong guess** was that the parts' gains would add up to one that shows. The ledger saves one or two microseconds of 35 to 40, cached keys about two, and runs of one commit differ by up to five. The newer commit also pays for a cosigner.
Below the peak, a validator probably spends what it saves on more blocks: 16 of them took the same processor time, and their median fell by a fifth. That does not explain the overload, which we did not profile.

**Next,** profile the four overloaded validators on a quiet machine, and repeat the runs on one with IFMA. They used about 17 of its 32 cores, so they may meet the same limit as [24 on separate machines](1132-the-main-job-with-site-relays.md#the-peak).
