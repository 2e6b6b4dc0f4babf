# 1301. Lanes win only where long links are narrow

**Question.** Should [lanes](1300-lanes-as-a-way-to-carry-a-payload.md) replace following the leader? **No.** They stay behind `lanes = true`, and nothing of the leader's path was deleted.

## On real processes

`bench/main-job` on a quiet machine, in three alternating runs each. Its five validators use no relays.

| | p50, ms | Worst window's p99 | Processor seconds |
|---|---|---|---|
| One leader | 217, 216, 215 | 366, 356, 366 | 644 to 666 |
| Lanes | 219, 221, 221 | 354, 385, 338 | 659 to 683 |

[On separate machines](1320-what-holds-real-machines-back.md), in one run each, 24 validators settled 378,000 a second with lanes and 323,000 without, or 379,000 with larger TCP buffers. 150 that were short of cores settled **27,000** with lanes, and 107,000 without.
Both were of an early version, whose nodes were forced to keep their hubs. The simulator gives that version a loss of only 16%, so the collapse is unexplained, and the present version has not run there.

## In the simulator

Each row is one run of a few seconds, in three sites 80 ms apart. Figures are p50 / p99 in ms. The first six rows have about two cores for each seat, with work at 150%.

| | One leader | Lanes |
|---|---|---|
| 24 seats, 30,000 a second | 195 / 286 | 202 / 283, and 13% more processor time |
| Through a close | 196 / 344 | 203 / 361 |
| The leader is killed | 196 / 302 | 203 / 378 |
| The leader freezes | 197 / 451 | 204 / 532 |
| A hub is killed, or the same seat without lanes | 195 / 291 | 203 / 312 |
| 150 seats, and the leader freezes | 209 / 532 | 231 / 494, and 16% more |
| 36 seats at 10,000, and two leaders in a row are starved | 192 / 680 | 196 / 922 |
| 12 seats, 20,000 small clients | 181 / 257 | 190 / 272 |
| 12 seats at 200,000, two thirds of it from two banks | 191 / 279 | 202 / 276 |
| The node of one of those banks is killed | 196 / 339 | 208 / 348 |
| 12 seats, from idle to 500,000: the first three seconds | 209 / 744 | 220 / 488 |
| 20 seats, a quarter of the stake censors: the longest wait | 1,351 | 1,319 |
| One site, 4 seats, 1,000 a second (early version) | 20 / 26 | 27 / 34 |
| One site, 12 seats, 200,000 (early version) | 38 / 61 | 47 / 59 |
| **24 seats at 30,000, with 30 Mbit/s from each host to each other site** | 1,073 / 2,965; settles 24,000 | **197 / 283** |
| The same at 200,000 and 200 Mbit/s (early version) | 832 / 2,814; settles 154,000 | **201 / 277** |

**Why they gain so little.** A request waits for the hub's beat and then for the leader's, and is checked once more on its way. The p99 is the median plus the gap at a change of leader, in which nobody may propose, and lanes cannot close that.
What a change of leader discards is sent again during that same gap, so keeping it saves no time.

**The gain on narrow links does not survive liars.** Two seats that claim to lack every batch make leaders send whole blocks again. The network then settled 21,000, against 25,000 without lanes. Repair by a seat's neighbours would mend that, and is not built.
Honest seats also lack batches now and then where a site has too few seats for relays of its own.

## What failed

| Tried | What happened |
|---|---|
| Three relays for a batch, and not nine (1fc2cf0e) | Lanes then cost 7% more processor time, and not 16%. But with seven silent relays among 24 the p99 was 580 to 870, against 265 to 310 with nine and 255 without lanes |
| Leaving a lost batch until its requests are overdue | With three relays, that p99 was 1,170 in a seed that gave 580 once hubs forwarded what the leader had passed over |
| Two batches in each beat, or checking them sooner | 4 to 6 ms off the median at 72 seats, for more bytes or processor time. Voters now gather for half a beat |
| Blaming the hub for any overdue request | In an overload on real machines every node left its hubs. The time that batches wait for a leader now counts as lag |
| Verifying every batch | A node that was slow at signatures had to replay. It now takes old certified blocks on their quorum's word |
| A starved hub that kept using itself | Its own clients waited over a second for good. We first blamed the slow checks, wrongly |
| Dropping batches of committed copies, so that each leader need not screen them | Our guess at the collapse. It gained nothing: 14,400 a second against 14,900. Not kept |

## The fault scenarios

With the first version of lanes on everywhere, 42 of 650 scenarios failed. Most script a block's message, and 28 passed once their filters saw names as blocks. Of the other 14, three are real costs: one more hop after a lull,
a transfer that waits when its hub's payloads are slowed, and the slow node above. One more, on a starved host, we did not trace. In the rest the script no longer sets up its situation. The whole suite was not run so again.
With lanes on, 2,000 random seeds passed, and 800 with the present version. One in five of the adversary's strategies has lanes, and 621 trials found nothing.

## Complaints were not built

A censor costs a term, and complaints were to cut the longest wait to 700 ms. We compute that they cannot. Ousting a leader takes a round trip to be sure, a hop of complaints, a hop of timeouts and a new view, or about 250 ms.
Two censors in a row then give 780. And a hub can show a batch to all but an honest leader, so voters would first have to offer it, which is another round trip. A rule that only asks whether a leader places *any* of a node's requests would
beat our own censor and no real one. Reaching 700 needs a memory of who censored.

Backlog reports, long terms and the carryover stay, since the default needs them. So does K20.
