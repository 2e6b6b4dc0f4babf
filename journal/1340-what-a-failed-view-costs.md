# 1340. What a failed view costs

**Problem.** With 150 real validators the steady p99 was 400 ms, and [one run's worst window was 1,224](1132-the-main-job-with-site-relays.md). Two views had failed while two machines were starved. We suspected a slow
recovery after the failure: halved blocks, a halved budget, or the back-off.

All figures are single simulated runs. One run with 150 seats took five minutes, so the rest have 36, in three sites 80 ms apart:

    fast load --validators 36 --rate 10000 --cores 2 --clients 500 --accounts 5000 --large-state --round-trip-ms 80 --seconds 10 --warm-up 3 --event 1000,pause,leader

| Before any change | Worst window's p99, ms | Longest wait | Views that failed |
|---|---|---|---|
| A quiet second | 270 | | |
| The leader dies | 285 | 391 | 1 |
| It freezes | 436 | 825 | 1 |
| It and its successor freeze | 666 | 990 | 2 |
| It is starved to a fifth of its speed; a tenth; a thirtieth | 271; 393; 440 | 346; 914; 1,154 | 0; 0; 1 |
| It and its successor are starved to a tenth | **700** | **2,017** | **0** |
| Two others are starved to an eighth for four seconds, in which one has a turn | 549 | 920 | 0 |

**So a failed view is cheap, and a starved validator that does not fail is dear.** It costs twice: everyone waits while it leads, and its own clients wait all the time. We did not reach 1,200 ms, so this explains the real run only in kind.

## Where the time goes when a leader freezes

| ms after its last block | Before | Now |
|---|---|---|
| That block reaches the far sites | 40 | 40 |
| They have missed three beats, and ping the leader | 85 | 85 |
| They time out | 285 | 240 |
| The next leader has a TC. Requests were sent to it with the timeouts, and it proposes them within 3 ms | 330 | 280 |
| Their commit: three hops, by reckoning | 460 | 410 |

A transfer that was on its way to the leader adds 40. Waits are normal for those that are sent 400 ms after the fault. Of the 410 ms, 200 are the silence that we choose to allow, and 200 are five long hops.

## What was tried

Clients of a struck validator fill the slowest hundredth of a small committee, and hide the rest. So most rows give the worst median of any tenth of a second, which is 230 ms without a fault.

| Change, each by itself | Case | Before | After | |
|---|---|---|---|---|
| Count the silence from the last block, and not from the ping | One leader freezes | 473 | 419 | Kept |
| Ping the successors as soon as the leader is quiet | Two freeze, at four moments: p99 of 4 s | 580, 631, 738, 528 | 577, 519, 569, 511 | Kept |
| | Three freeze, at three moments | 512, 834, 720 | 512, 538, 599 | |
| A starved node sits out after twelve rounds, and not four terms | Starved to a tenth, three turns ahead of its own | 521 | 258 | Kept |
| Do not halve the blocks after one failure | 30,000 a second, cores 72% busy | 427 | 466 | No gain |
| A leader whose own thread is 50 ms late hands over at once | Two starved to a tenth: p99 of 3 s | 764 | 711 | Dropped: nothing for one leader, and real machines are that late for no reason |
| It times itself out instead | The same | 764 | 841 | Dropped |

With the first two, the leader and 28% of the stake freezing in a roll call gave a worst window of 798 ms, where it was 954. `failed_views.rs` guards all three.
The first table's frozen leader now gives 372 ms, and its two starved leaders 678. With 150 seats at 30,000 a second, two frozen leaders gave two seconds with a p99 of about 600 ms, and then 242.
On real processes, `bench/latency`'s frozen leader gave 456, 521 and 481 ms, in runs of 20 s with a development build on a very busy machine. There was no control.

## The SDK took the stall for an overload

With 14 seats at 200,000 a second, of which the leader and three others freeze in a roll call, receipts paused for only 163 ms. Yet the p99 of five seconds was 3,027 ms. The backlog made every validator seem congested, and a client then bore with a
silent one for three seconds. The last two columns are from four real validators and their clients on two cores, offered 50,000 a second for 6 s, in runs that alternated with the old code's (in brackets).

| In an overload, a validator that no stream hears gets | That p99, ms | Thousands resent in a true overload | Its longest wait, s |
|---|---|---|---|
| The usual timeout | 1,072 | 79, 66, 141 (57, 34, 26) | 25, 21, 30 (19, 20, 20) |
| **Half a second more** | 1,218 | 97, 91, 31 (77, 74, 16) | 23, 26, 20 (23, 23, 19) |

So the rule that was kept still costs some resends where the clients themselves are starved.

## Wrong guesses

- **That recovery was slow.** The back-off begins only after three failures and the budget falls after four. Halved blocks are whole again with the first commit.
- **That a leader can tell from its own thread that it is starved.** At a tenth of its speed that thread was only 25 to 60 ms late, while transfers took 300 ms longer. A voter has a far clearer sign: 22 of 22 QCs came before it had voted.
- **That a vote missing from the QC would do for that sign.** In one site a third of the votes always are, and on a host where all were starved, two leaders sat out for nothing. A bar relative to the usual round did not help.
- **That any quiet moment should bring the successors' pings forward.** The gap between two terms then used up the allowance, and one case rose from 580 to 839. And where blocks are irregular anyway, early pings that came on top of the regular ones doubled them, which failed a scenario of overload. They now replace them.
- **That early pings are harmless in one site.** There is no beat there, and on a starved host a quiet leader probably means that all are stalled. Beside three censors, the longest wait over twelve seeds was 1.8 to 6.7 s with them, and 1.7 to 3.1 without. So they are sent only across sites, where a like host gave 2.4 to 3.1 s against 2.3 to 2.8.

## What is left

- A leader that is starved *during* its term, or just before it, keeps it. That is 384 ms for one and 616 for two.
- The clients of a frozen or starved validator wait 500 ms, the SDK's least timeout, before they turn elsewhere, and longer if it still serves some of them. One machine with five validators has 3% of the clients, so three starved
  seconds put them in the worst window's p99 whatever leaders do. The next gain is there: a node that sits out could tell its clients so.

## The scrub after a close

Every validator made the closed segment's parity at 80 MiB/s, at the same moment. A lower priority would not help where the host withholds the processors, and that thread takes the catalog's lock. A fixed low rate would fall behind a fast log,
and make a leaver's release ten times as long. So the pace starts at 8 MiB/s and grows while the work lasts. By its formula, six seconds of work take 44, and an hour's ends 66 s later. It has not been measured on real machines.
