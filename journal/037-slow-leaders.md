# 037. Slow leaders, by nature and on purpose

"Before" is e0398c6 and "after" is bd08a54, both as they stood before a rebase past changes to overload, the SDK and recovery.
Figures are in ms.

## Slow machines

**Problem.** With 150 validators on uneven machines the steady p99 was 195 to 232, and that of the worst 10 s was 438 to 667,
mostly when a slow machine led. One term is a tenth of the window, so it sets the p99.

**Options.**

- *Voters depose a slow leader.* Not built. It needs several slow rounds as evidence, by when the p99 is spoiled. A timeout
  abandons the blocks in flight, and liars who hold back their votes could make an honest leader look slow.
- *Reputation from past terms.* Not built. Each of 150 leads once in minutes, so it learns too slowly, and
  [journal 030](030-terms-and-failed-leaders.md) has what it costs to make the leader depend on the log.
- *Yielding.* A leader whose rounds are twice as long as those of each of the last three ends its term, in good order.
- *Sitting out.* A QC holds the first two thirds of the votes, so every block tells every validator whether it is among the
  slowest. In a trace of twelve, one that was stopped 60% of the time was in 1 to 7 QCs of a hundred, and a sound one in 60 or more.
  One that is in fewer than a sixth, for four terms running, says that it cannot lead, and is skipped as a dead leader is.

`testing/sim/variants/fast waits --hop-ms H --fault lag --percent P`: 30 validators, of which some get links that add two
hops. Clients use the others. The p99 from 9 s after the fault, in the median and the worst of six seeds:

| | Before | Yielding alone | Both |
|---|---|---|---|
| 10 ms hops, no fault | 120 / 125 | 120 / 125 | 120 / 125 |
| 15% of the stake lags | 225 / 230 | 185 / 195 | 120 / 135 |
| 30% lags | 235 / 260 | 235 / 255 | 135 / 135 |
| 40 ms hops, no fault | 455 / 455 | 455 / 455 | 455 / 455 |
| 15% lags | 925 / 935 | 785 / 925 | 480 / 525 |

**Neither helps the window in which the fault begins** (225 before, 230 after), since there it strikes the leader in office.

On real processes, `bench/slow --validators 48 --rate 10000 --seconds 40 --run-ms 10 --stop-ms 15 --slow 3 9 15 22 33`, on 32 cores
of an EPYC without IFMA. Three runs each, alternately:

| | Before | After |
|---|---|---|
| The median wait in the worst second | 202, 211, 205 | 121, 126, 139 |
| Worst 10 s p99 | 287, 294, 317 | 284, 273, 310 |
| No slow machines, 15 s: worst 10 s p99 | 150, 142, 144 | 182, 153, 144 |
| A burst from 5,000 to 30,000 a second: the same | 2,295, 2,181, 2,037 | 2,059, 1,793, 1,602 |

The slow terms are gone, but **the p99 did not move**: a tenth of the clients were the slow machines' own, and they wait as long
whoever leads. Nobody sat out in the runs without slow machines, the first of which had a busy host.

With no clients on the slow machines it does: `--validators 12 --clients 9 --rate 3000 --seconds 25 --slow 10 11`, on six cores of a
busy Xeon, alternately with 361339e. The worst 10 s p99 was 122, 141 and 163 before, and 58, 55 and 175 after. In that last run the
median was 80 rather than 33, probably because other work had begun on those cores.

It has not been run with 150 validators on separate machines.

**Choice.** Both (`replica/form.rs`). Each validator judges only itself, so nothing has to be agreed and no safety rule changes.

- *Capture.* A lying leader can show each validator a QC that lacks its vote. So nobody sits out once 8 of the last 32 views had no
  leader, and a third of the stake then leads at most four terms in nine. The same rule ends sitting out when many are down.
- *Churn.* When everyone slows down, two thirds are still in each QC, and only the first leader is slower than those before it.
  A leader that liars slow down by their silence still serves a tenth of a term, in which it proposes its backlog.

## Liars in a row

**Problem.** Voters allowed for the rounds that they measured, so a leader could stretch its own turn to 4 s, and the next liar began
where it had left off. [Journal 027](027-silence-and-overload.md) left that, since an honest leader needs the same time when processors
are short.

**Choice.** A turn is lengthened only by what its leader has no say in: the median round of the last nine terms, the back-off, and
the voter's [own delays](038-starvation.md). What a leader takes of the grace comes out of the next term.

`waits --hop-ms 10 --fault F --in-a-row N`, the p99 in the worst of three seeds, for two, three and four liars:

| They censor, and | Before | After |
|---|---|---|
| hand over on time (`censor`) | 2,360, 3,525, 4,680 | 2,365, 3,525, 4,665 |
| never hand over (`overstay`) | 4,705, 7,265, 9,860 | 3,400, 4,650, 5,895 |
| also slow down by degrees (`creep`) | 6,380, 10,545, 14,700 | 3,410, 4,680, 5,755 |

**Not cured.** A censor still costs a term, so a long enough row passes 5 s. Timing out a leader that leaves one's own requests out
was rejected on paper: with small blocks an honest leader does that to most of a large committee, and a liar could pass the test with
one request.

## A timeout in a lull

A test's censors were timed out far too soon, and so was an honest leader. It sends the QC that commits the last transfer at once. Its
next heartbeat then carries nothing new, so voters hear of no QC for 500 ms, and wait 400. Now a leader that has sent one QC alone
sends the rest of its term's alone too.
