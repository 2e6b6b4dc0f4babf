# Performance: earlier results

Every run that the performance page once listed, as it listed them. "Now", "final" and "latest" mean as of the commit that is named.
[The page itself](../docs/reference/performance.md) gives the figures of the present code.

Every figure is from [the lab](../docs/internals/lab.md): open-loop load from 2,000 clients, one signature for each transfer, fsync and the
state root on, and a latency that ends when the client holds a verified receipt. The checker passed every run unless it
says otherwise. **Bold** marks a missed target. Each figure names its commit. The latest code, except in the last two sections, is 2dbfa29. Since 756ea0e, which differs from f72196d by one log line, only reads and the SDK have changed.
Older figures are kept where they compare two things, or were not measured again.

## 150 validators on separate machines

30,000 transfers a second, 2 GB of state, runs of two minutes or more. The validators shared 36 virtual machines of eight cores
(AMD EPYC with AVX-512 IFMA): 1.9 cores each, and 1.6 once thirty newcomers had started. Three more machines ran the clients.
The machines were noisy and uneven, and their traffic went through tunnels on the same cores, with a round trip of 2 ms or more.

```
epochal-lab host --hosts … --load-hosts … --index I --seed S --start-at T --out DIR \
    --validators 150 --rate 30000 --seconds 120 --accounts 64000000 --threads 2 --events bench/events/tidewater-handover.csv
```

The crash is `tidewater-crash.csv`. A burst is `--burst 3:30:RATE` with no events. A cell gives each run, in order.
"Final" below is one handover and one crash at f72196d, in one site with a round trip of 3 ms. The earlier runs were on other such machines. In one site
their handovers are at b37fa56, deffa4f and 91ccfca, and the crashes at a4566bd and deffa4f. In three sites the handovers are both at
deffa4f, and the crash at b37fa56.

| ms | One site: final | Earlier | Target | Three sites, 80 ms apart, 1 Gbit/s: earlier | Target |
|---|---|---|---|---|---|
| Steady p50, the median second before the joins and after the close | **131** | **128, 126, 124** | 80 | 417, 440 | 450 |
| Steady p99, likewise | **259** | **226, 195, 232** | 150 | 573, 642 | 700 |
| 30 join and 30 leave: worst 10 s p99 | **465** | **667, 438, 512** | 250 | 943, **1,016** | 1,000 |
| The same: longest gap in receipts | **261** | 244, 171, **259** | 250 | 437, 410 | 600 |
| The same: newcomers seated, of 30 | 30 | 29, 28, 29 | | 25, 23 | |
| 30% and the leader crash in the handover: longest gap | 395 | 273, 137 | 2,000 | 321 | 2,000 |
| The same: worst 10 s p99 | 844 | 563, 864 | 2,500 | 1,374 | 3,000 |
| With those still down: p99, the median second | 244 | **259, 268** | 250 | 624 | 1,000 |
| Maximum latency in any of the above | 1,216 | 1,289 | 5,000 | 2,211 | 5,000 |
| A 30 s burst of 100,000 a second: maximum latency | not run | **29,365, 26,943** | 5,000 | not run | 5,000 |
| The largest such burst that held: maximum latency | not run | 80,000: 2,248, 1,877 | | 70,000: 3,215 | |

![The waits of each second, in the final runs](performance-history.svg)

**In one site the targets are missed, and the final code is no quicker.** The worst windows come at any time: the final run's was its first ten
seconds, before anyone had joined. In the earlier runs they mostly came when a validator on one of the slowest machines led, whose rounds take 90 ms or more,
against 30 to 35. Such validators now [sit out their turns](037-slow-leaders.md), and did so on four machines, to no visible gain.
The handover's own pause was 193 ms, and 25 to 60 earlier. In the quietest minutes, 10 s with 32 MB gave 88 / 138.
[Journals 026](026-confirmations.md) and [032](032-pace-under-shortage.md) have what was tried.

A copy [gives way to votes](033-distance-and-copies.md). It took 42 to 53 s for 28 of the newcomers, and 69 to 81 s for the other two. Earlier it took up to 120 s,
and those who missed the close waited for the next. In the crash, the 21 newcomers that survived were seated, and the leaves
[waited for the next roll call](../docs/reference/ledger.md#seating).

**The highest rate** with a p99 under 1 s lies between 55,000 a second (450 ms, at c26bb01) and 80,000 (1,330 and 1,609 ms). Offered
100,000, the network settled 85,000 to 100,000, with a median wait under a second. Fair queues then put nearly all of the shortfall on the
largest clients, hence the maximum latencies; nodes now admit [partly by age](039-overload-by-age.md). A larger window or a longer term changed little, so we take the limit to be processors,
at about 1.2 cores each. 48 validators held 100,000 for 15 s, with a maximum latency of 2 s (a7bb9ee).

**Where a round goes**, in one site with 32 MB, from `bench/stages`: of 30 ms, 5 for the shards, 5 for signatures, 2.5 for the voter's
syncs, and the rest for three hops, the leader's messages and the slower third. With 2 GB and 48 validators, a validator's own
thread took 45% of its machine's busy time, two fifths of that for BLS, and client signatures 22%.

### 104 validators, at 361339e and e8d2ca8

The same command and density in one site, on 25 such machines, with 21 joining and 21 leaving. Runs are in the order made, in ms.

| Run | Commit | p50 | p99 | Worst 10 s p99 | Longest gap | Maximum latency | Seated |
|---|---|---|---|---|---|---|---|
| The handover, 120 s | e8d2ca8 | 107 | 297 | **739** | **485** | 1,006 | 21 |
| | 361339e | 97 | 189 | **251** | 85 | 1,045 | 21 |
| 52 s, with a close while all 21 still copy | 361339e | 119 | 247 | **291** | 45 | 866 | |
| | e8d2ca8 | 117 | 223 | **252** | 59 | 1,050 | |
| | 361339e | 116 | 210 | 249 | 29 | 1,098 | |
| | e8d2ca8 | 124 | 264 | **307** | 52 | 530 | |
| 30 s of 100,000 a second, with 32 MB | e8d2ca8 | 204 | 433 | 489 | 64 | 1,172 | |
| | 361339e | 175 | 326 | 350 | 50 | 683 | |
| The handover, on 23 machines | 6d16e04 | 111 | 263 | **378** | 33 | 896 | 21 |
| The same for 90 s, and the leader and 26 others crash in the roll call | 6d16e04 | 109 | 260 | 467 | 89 | 990 | 21 |

**No gain is shown here, and a small loss is not ruled out:** the later code was worse in three of the four pairs. The machines' noise
is as large, and the cause of the gap of 485 ms was not found. Both versions hold 100,000 a second at this size. The later one settled
about 135,000 when offered 150,000, and no wait passed 3.3 s in 10 s of that. Three sites were not run again.

### As the committee grows

5,000 transfers a second for 10 s on the same machines in one site, at deffa4f, one run each. For each validator:

| Validators | Cores | Sent, MB/s | Messages sent a second | Largest, MiB | p50 / p99, ms |
|---|---|---|---|---|---|
| 4 | 0.69 | 0.85 | 502 | 85 | 33 / 145 |
| 16 | 0.55 | 0.91 | 509 | 61 | 38 / 103 |
| 50 | 0.44 | 0.91 | 381 | 70 | 44 / 106 |
| 150 | 0.35 | 1.60 | 773 | 80 | 71 / 210 |
| 500 | 0.24 | 2.08 | 1,195 | 121 | 993 / 1,761 |

CPU falls because larger committees make fewer blocks. At this rate most of it is spent on blocks, not on transfers.
**500 validators, fourteen to a machine, were slower than at c26bb01**, which gave 252 / 490 on other machines. A second run gave
665 / 1,463, with shards taking 50 to 400 ms. The two commits were not run side by side, so the cause is not known.

## On one 32-core machine

On loopback, with nothing else running. Cells give each of three runs, in order.

```
epochal-lab run --out DIR --validators N --rate R --seconds 10 --drain 10 [--round-trip-ms 80]
```

**With AVX-512 IFMA**, on a Xeon, at 756ea0e. The targets are a p99 under 1 s, 20 µs a transfer, and 150 MB at 150 validators.

| Validators, rate | p50, ms | p99, ms | CPU µs a transfer | Largest, MiB |
|---|---|---|---|---|
| 16, 60,000 | 73, 73, 66 | 132, 145, 112 | **21.4, 21.5, 21.6** | 117 |
| 50, 24,000 | 128, 113, 112 | 194, 250, 164 | 19.3, 19.3, 19.6 | 87 |
| 150, 9,000 | 363, 340, 334 | 597, 570, 544 | 17.4, 17.4, 17.2 | 78 |
| 30, 15,000, 80 ms apart (target: 700) | 294, 285, 289 | 395, 374, 389 | 46.8, 46.4, 46.3 | 75 |
| 16, 82,000 (one run) | 120 | 196 | 15.6 | 121 |
| 50, 29,000 (one run) | 136 | 227 | 15.5 | 89 |

**Without it**, on an EPYC and before the latest changes, alternately with the baseline, 4a109e9, the first commit at which the lab measured the main job. The host was
busy during the first run of each. 91ccfca refused an overload sooner than the final code does.

| Validators, rate | Commit | p50, ms | p99, ms | CPU µs a transfer | Largest, MiB |
|---|---|---|---|---|---|
| 16, 40,000 | baseline | 1,368, 306, 274 | 4,169, 472, 438 | 32 | 188 |
| | 91ccfca | 348, 151, 151 | 504, 232, 228 | 29–32 | 125 |
| 50, 16,000 | baseline | 1,429, 566, 370 | 2,771, 1,430, 819 | 32–34 | 123 |
| | 91ccfca | 549, 382, 375 | 893, 580, 569 | 26–27 | 95 |
| 150, 3,000 | baseline | 6,327, 1,206, 961 | 9,682, 2,155, 1,926 | 55–119 | 75 |
| | 91ccfca | 327, 265, 241 | 575, 537, 380 | 46–50 | 70 |
| 30, 15,000, 80 ms apart (target: 700) | baseline | 616, 400, 379 | 1,224, 710, 654 | 47–51 | 96 |
| | 91ccfca | 408, 356, 338 | 635, 503, 469 | 44–48 | 81 |
| 16, 60,000 | 91ccfca | 1,048, 695, 526 | **4,153, 3,867**, 925 | 25–26 | 162 |
| 50, 24,000 | 91ccfca | 1,258, 1,039, 822 | **4,715, 4,254, 2,486** | 23–24 | 116 |
| 150, 6,000 | 91ccfca | 1,112, 1,022, 1,054 | **2,020, 2,749, 1,742** | 26–27 | 89 |

At the first three of these loads, the undisturbed runs of e8d2ca8 and the older 361339e were within 15% of each other. On a busy host
both had a p99 of **2 to 16 s**. [Journal 039](039-overload-by-age.md#ordinary-loads-before-and-after) has every run.

An almost idle validator, one of 150 at one transfer a second, takes **2.7%** of a core on the Xeon and **2.9 to 3.5%** on the EPYC,
against a target of 2%. The load generator has kept up with 120,000 a second. **300,000** has not been shown.

### Beside CometBFT

CometBFT's highest rates, on such an EPYC without IFMA: three runs of 15 s each, found with `bench/cometbft/ceiling`. At 16 it needs
`--peers 4 --flush-ms 10 --gossip-ms 25 --reap-ms 400`. These runs were not made in turn with Epochal's; `bench/compare 50:14000` does
that for one point. [The comparison](../bench/cometbft/README.md) is generous to CometBFT, which keeps no Merkle state and gives its
clients no proof.

| Validators | CometBFT: committed a second | p99, ms | CPU µs | MiB | Epochal without IFMA: settled a second | p99, ms |
|---|---|---|---|---|---|---|
| 16 | 36,106, 40,353, 41,873 | 3,719, 2,506, 2,556 | 37–44 | 1,178 | 53,732, 58,324, 59,555 | 4,153, 3,867, 925 |
| 50 | 12,236, 14,392, 14,411 | 5,029, 2,445, 2,680 | 38–47 | 719 | 22,071, 22,663, 22,983 | 4,715, 4,254, 2,486 |
| 150 | 3,125, 3,070, 3,075 | 4,638, 4,662, 4,499 | 62 | 286 | 6,077, 6,077, 5,923 | 2,020, 2,749, 1,742 |

So without IFMA Epochal reaches **1.4, 1.6 and 2 times** CometBFT's highest rate, against targets of 2, 2 and 3. At about CometBFT's
highest rate, its p99 is a quarter of CometBFT's or less. On the Xeon with IFMA it held 2, 2 and 2.9 times those rates with a p99
under 1 s, but CometBFT was not run there.

### Near saturation, before and after

The same kind of EPYC, alternately, with a new seed for each pair. Cells give the worst 10 s p99 of three runs, in ms.

| `epochal-lab run --out DIR` with | bf04b21 | c4b705e |
|---|---|---|
| `--validators 50 --rate 18000 --seconds 15` | 768, 702, 746 | 500, 488, 516 |
| `--validators 20 --rate 30000 --seconds 15`, and the leader killed at 8 s | 347, 287, 512 | 262, 416, 277 |
| `--validators 12 --rate 10000 --seconds 25 --events bench/events/handover-12.csv` | 62, 63, 64 | 59, 67, 64 |
| `--validators 50 --rate 5000 --seconds 12 --burst 3:3:45000` | 3,362, 3,353, 3,715 | 3,284, 3,740, 3,356 |

Only the first is a gain beyond the noise, and it came with [confirming large blocks](041-a-cheaper-storm.md).

### Overload

`bench/overload --seconds 10 10 10 40`: 50 validators on 24 cores of an EPYC without IFMA, and the clients on 8 others. It finds the
best rate under a climbing load, and then offers three times that, with a resend and a read for every five transfers on top. Every
call got its answer, and the checker passed each run.

| Commit, and its best under a climbing load | Length | Settled a second meanwhile | Of that best | Of the run's own best 5 s | Largest, MiB | Backlog cleared after | Normal after that |
|---|---|---|---|---|---|---|---|
| 31759d1: 21,712, in 112 MiB | 10 s | 17,955 | 83% | **77%** of 23,419 | 136 | 29 s | at once |
| | 10 s | 18,279 | 84% | **76%** of 24,131 | 132 | 26 s | at once |
| | 10 s | 19,311 | 89% | **76%** of 25,515 | 131 | 26 s | at once |
| | 40 s | 21,069 | 97% | 85% of 24,846 | 155 | 92 s | 1.0 s |
| c4b705e: 17,678, in 106 MiB | 10 s | 13,213 | **75%** | **66%** of 20,008 | 128 | 28 s | 3.9 s |
| | 10 s | 14,203 | 80% | **68%** of 20,761 | 130 | 25 s | 4.0 s |
| | 10 s | 18,245 | 103% | **79%** of 22,951 | 124 | 19 s | at once |
| | 40 s | 19,807 | 112% | 84% of 23,538 | 139 | 73 s | at once |

The host was busy during the second set: its processors waited 582 s in all, against 67. That set's climbing best is therefore low.

**The target of 80% is met there for 40 s and missed for 10 s, so the script exits 1.** It judges by the best five seconds of the same run,
which come while the backlog clears. An overload's first second settles under half the rate. At e8d2ca8 the figures were 63 to 69% and
68%, though of a higher best ([journal 041](041-a-cheaper-storm.md)).

Every validator's anonymous memory was sampled from outside. In the last run, in MiB:

| Seconds into the overload | Before | 7 | 13 | 19 | 37 | 56 | 80 | 110 | 116, backlog gone | 135 | 195 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Largest validator | 52 | 103 | 114 | 127 | 132 | 131 | 126 | 126 | 95 | 91 | 84 |
| Median validator | 51 | 87 | 100 | 108 | 112 | 112 | 108 | 108 | 91 | 84 | 77 |

**Memory rises for 20 s, and is flat from then on,** at about a quarter above what the climbing load took.

At f72196d, on a quiet EPYC with IFMA, the climbing best was 53,724. Ten seconds kept 48,134, which is 90% of that but **71%** of the run's own best, and
forty kept 50,065: 93% and **77%**. The largest validator took 160 and 171 MiB, and waits were normal within 2 s of the backlog's clearing.

Near 8e9c07c, on the Xeon, ten seconds kept **71 and 66%** of 54,464. There a load of only 1.2 times the best rate, with no storm, kept 83%.

**Under a heavier storm** there is one resend and one read for every transfer that the network can settle, and the clients share all 32
cores of a Xeon. The method was [fixed beforehand](046-what-an-overload-keeps.md#a-second-judge) by someone who wrote none of the code.

```
epochal-lab run --out DIR --validators 4 --rate 31119 --seconds 75 --burst 10:10:373437 --storm 10:10:124479
epochal-lab run --out DIR --validators 20 --rate 28733 --seconds 75 --burst 10:10:344802 --storm 10:10:114934
```

| Validators, length | Commit | Settled a second meanwhile | Of the rate without a storm | Largest, MiB | Normal after the backlog cleared, s |
|---|---|---|---|---|---|
| 4, 10 s | 756ea0e | 76,210, 61,256, 56,750 | **52, 47, 43%** | 298–366 | 0.1, 1.3, not seen |
| | d3c3b59 | 111,594, 111,494, 117,598 | 83, 88, 89% | 299–306 | 0, 0.6, 1.4 |
| | 2dbfa29 | 134,932 | 91% | 297 | 0.5 |
| 4, 30 s | 756ea0e | 61,855, 72,543 | **48, 53%** | 305–382 | not seen |
| | d3c3b59 | 113,260, 132,918 | 91, 84% | 305–311 | 3.5, 1.5 |
| | 2dbfa29 | 131,415 | 89% | 318 | 2.4 |
| 20, 10 s | 756ea0e | 49,381, 57,798, 54,413 | **45, 50, 52%** | 205 | 1.1, 3.8, 1.8 |
| | d3c3b59 | 75,046, 87,802, 87,882 | **71, 79, 79%** | 201–223 | 3.3, 0.4, 0.7 |
| | 2dbfa29 | 102,535, 100,985, 106,782 | 87, 88, 89% | 199–206 | 1.0, **never**, 1.8 |

Memory was flat, every call got its answer, and the checker passed. "Not seen" means that the load ended too soon to tell.

**No one commit has met the whole target.** Normal is three seconds in a row with a p50 within 1.5 times the calm's, and a p99 within twice. In the run that never
got there, they stayed at about 57 and 108 ms for the last 25 s, against 40 and 56 before. The cause is not known.

- The runs at 2dbfa29 were made by the code's authors, with the same script and loads. The host was quicker then, so the step from d3c3b59 is not all the code's.
- From d3c3b59 on, memory was [warmed for the clients](047-rationing-a-storm.md#what-failed), whose backlog takes 8 GiB in 10 s. That failed in the run that kept 71%.
- Reads pay for the rate. The storm's waited about 20 s at the median after 10 s of it, and 42 to 63 s after 30.
- The figures are for the Rust SDK, which holds back most of the resends. Clients that do not have not been measured soundly.

**On separate machines it was missed too,** and has not been run since. 48 validators on 12 machines settled 151,000 a second in their best
five seconds. Offered 420,000 for 10 s by 14 others, with 84,000 resends and as many reads, they settled 93,000, or **62%** (6d16e04, one run).

### Handovers and faults

The Xeon and three runs, at 756ea0e. Each file in `bench/events` gives its flags. Every newcomer was seated.

| Events | Worst 10 s p99, ms | Longest gap | Maximum latency | A newcomer copies |
|---|---|---|---|---|
| `handover-12`: 3 join, 3 leave, 32 MB, 10,000/s | 50, 37, 164 | 36, 30, 220 | 73, 68, 262 | 137–246 MB/s |
| `handover-12-large`: the same with 2 GB | 92, 159, 239 | 47, 122, 220 | 147, 226, 308 | **76–88 MB/s** |
| `churn-150`: 30 join, leave and restake, 2,000/s | 666, 693, 653 | 371, 274, 333 | 856, 1,540, 886 | |
| `faults-20`: kill, pause, cut, close, restart of all, 5,000/s | 1,780, 1,761, 1,838 | 1,592, 1,573, 1,670 | 1,978, 1,941, 2,051 | |

With 2 GB, fifteen nodes share one disk. On an EPYC that was what [limited a copy](036-ending-a-copy.md), at 75 to 100 MB/s.

## At 692ff42

150 validators, 2,000 clients, 30,000 transfers a second and 2 GB of state, while 30 validators join and 30 leave. Times are in
milliseconds, and **bold** marks a missed target. A cell gives each run, at 692ff42. "Before" is ce2520c, run in between on the same machines.

| | Now | Before | Target |
|---|---|---|---|
| Three sites, 80 ms apart: p50 | **322, 320** | 388 | 300 |
| The same: p99 in the worst 10-second window | **702, 702** | 758 | 550 |
| The same: maximum latency | 1,200, 1,876 | 1,171 | |
| One site: p50 | **101** | 108 | 80 |
| The same: worst-window p99; maximum latency | **293**; 937 | 310; 748 | 250 |
| One site, when the leader and 29% of the stake crash in the handover: worst-window p99; longest gap | 484; 341 | | 2,500; 2,000 |
| Three sites at 60,000 a second, with the leader and 29% of the stake frozen in the roll call: longest gap between receipts | 241 | | 1,200 |
| The same: worst-window p99; maximum latency | 2,175; **5,086** | | 2,500 for the maximum |
| Three sites, 100,000 a second for 30 s: p50; maximum latency | 913; **24,653** | | 2,000 for the maximum |

These are too few runs to show a small difference, and sets of machines differ. On another set, a build of half an hour earlier had a p50
of 279 and a worst window of 547 in three sites, and a maximum of 3,941 with the stake frozen. Whether the machines or the code made that difference
is not known.

### Between sites, when validators fail

The handover's overlap and short terms, from `bench/latency --accounts 200000` on a 32-core EPYC, with sites 80 ms apart. These are three alternating
runs of a93201a and 840aa70, of 14 s each (18 for `censors`), with the same seed for each pair. `handover` and `censors` ran side by side.

| Scenario | Now | Before | Target |
|---|---|---|---|
| `handover`, 9 validators: p50 | 190, **202**, 190 | 208, 192, 199 | 200 |
| The same: worst-window p99 | 292, **339**, 286 | 440, 365, 334 | 300 |
| `regions`, 20 validators of uneven stake in five regions, with a close: worst-window p99 | 535, 534, 528 | 599, 563, 572 | |
| 24 validators at 20,000 a second for 10 s, with a close, and short of processors: worst-window p99 | 625, 726, 631 | 791, 1,020, 773 | |
| `censors`, a quarter of the stake, two of whom sometimes lead in a row: maximum latency | **1,560, 1,671, 1,525** | 3,831, 3,518, 2,751 | 1,200 |

The other failures were last measured earlier, with `--seconds 18` on 16 cores of an EPYC without IFMA. These are three alternating runs
of ce2520c and 5f95365, each with a new seed.

| Scenario | Now | Before | Target |
|---|---|---|---|
| `frozen-leader`, 20 validators: worst-window p99 | 601, 537, 504 | 1,228, 1,185, 1,245 | 800 |
| `equivocator`, 7 validators: worst-window p99 | 303, 301, 295 | 1,045, 757, 671 | |
| `laggards`: longest gap between receipts | **2,901, 2,708, 5,804** | 5,587, 6,056, 3,134 | 1,500 |
| The same: maximum latency | 11,609, 12,395, 11,877 | 9,183, 10,705, 10,532 | |

The laggards run for
a sixth of the time, and a quorum that needs them probably cannot carry the load ([journal 078](078-slow-validators.md)).

### Throughput on one machine

A 32-core EPYC without IFMA runs all the validators and the clients. Three alternating runs of ce2520c and ea0bb92. **The present code is slower here.**

```
epochal-lab run --out DIR --validators N --rate R --seconds 7 --drain 20 --seed 5     # 6 s at 200,000
```

| | Now | Before |
|---|---|---|
| 4 validators, 100,000 a second: p99 | 319, 340, 306 | 293, 287, 272 |
| The same: CPU for each transfer and validator, µs | 45, 45, 44 | 33, 33, 32 |
| 50 validators, 16,000 a second: p99 | 591, 601, 606 | 488, 384, 397 |
| The same: CPU, µs | 29, 29, 28 | 26, 26, 26 |

#### Overload

| 4 validators, 200,000 offered a second | Now | Before |
|---|---|---|
| Settled a second | 117,000, 119,000, 117,000 | 140,000, 133,000, 141,000 |
| Resends | 0, 0, 0 | 101,000, 115,000, 101,000 |

Those runs predate the resting of the API's threads, which brought 43 µs down to 37 ([journal 086](086-resting-the-api-threads.md)). **At 5aeb340 the rate had fallen further.** In three
alternating runs of 6 s, four validators settled 90,000, 95,000 and 84,000 of 200,000 a second, against 129,000, 136,000 and 128,000 at ce2520c, and they no longer kept up with 100,000.
In the simulator, terms of 250 ms cost 7% of the rate, and the smaller first window costs nothing. The rest is unexplained. With 150 validators, each of which serves few clients,
the time for a transfer is unchanged at 23 µs.

### Beside CometBFT

All validators share one 32-core EPYC without IFMA. Cells give the median of three runs, with Epochal at 91ccfca, which is older than
ce2520c. **This was not repeated**, and the present code takes more processor time for a transfer.

| Validators | Peak a second: Epochal | CometBFT | Ratio | Target | p99 near CometBFT's peak, ms: Epochal | CometBFT |
|---|---|---|---|---|---|---|
| 16 | 58,324 | 40,353 | **1.4** | 2 | 232, at 40,000 a second | 2,556 |
| 50 | 22,663 | 14,392 | **1.6** | 2 | 580, at 16,000 | 2,680 |
| 150 | 6,077 | 3,075 | **2.0** | 3 | 537, at 3,000 | 4,638 |

At its own peak, Epochal's p99 is 2 to 4.3 s. The two systems were not run in turn; `bench/compare 50:14000` does that for one point.
[The comparison](../bench/cometbft/README.md) is generous to CometBFT, which keeps no Merkle state and gives its clients no proof.

## At d881327 and its neighbours

This is the page as 1b93e7e4 had it. Its figures are from before the regression that [journal 1010](1010-serve-a-newcomer-faster.md) ended, and from before the cosigner.

150 validators, 2,000 clients, 30,000 transfers a second and 2 GB of state, while 30 validators join and 30 leave. Times are in
milliseconds, and **bold** marks a missed target. A cell gives each run, in order.

| At d881327 | Now | Target |
|---|---|---|
| Three sites, 80 ms apart: p50 | 293, 293, 288 | 300 |
| The same: p99 in the worst 10-second window | **664, 565, 616** | 550 |
| The same: maximum latency | 1,256, 945, 1,064 | |
| One site: p50 | **84, 95, 96** | 80 |
| The same: worst-window p99 | 225, **319, 364** | 250 |
| The same: maximum latency | 751, 777, 1,612 | |

![The p50 and p99 latency of each second, through a handover in three sites and in one](performance-d881327.svg)

The plots are of the median runs. Sets of machines differ, so a comparison with ce2520c, the last version of the old design, holds only on one set:

| | Now | ce2520c |
|---|---|---|
| Three sites, at b662b0e: p50 | 281, 269, 271 | 355, 349, 362 |
| The same: worst-window p99 | **875**, 527, **562** | 658, 695, 758 |
| The same: the pause in the handover | 154, 171, 155 | 310, 331, 297 |
| One site, with the first seed above: p50; worst-window p99 | 84; 225 | 85; 250, in one run |

So between sites the median fell by a quarter, and the worst window by less. **In one site no gain is shown.** The 875 came when one machine's validators timed out alone, for a reason that is not known.

Later commits than those named on this page changed how a leader ends its term and whom a lagging node asks, under attack, or only tests and documents.

### How it was measured

Every figure is from [the lab](../docs/internals/lab.md). Load is open loop, each transfer has its own signature, and fsync and the state root are
on. Latency runs from when a transfer was due until its client holds a verified receipt. The checker passed every run that is given.

```
epochal-lab host --hosts … --load-hosts … --index I --seed S --start-at T --out DIR \
    --validators 150 --rate 30000 --seconds 115 --accounts 64000000 --threads 2 --events bench/events/tidewater-handover.csv
```

The validators shared 36 virtual machines of eight cores (EPYC, with IFMA), which is 1.6 to 1.9 cores each. The machines were noisy and uneven, with a round trip of 2 to 3 ms within a site, and 1 Gbit/s from each
to another site.

### What the fixes cost

Every other figure on this page is from before the fixes of [journals 117 and later](BUGS.md). These are three alternating runs on an idle 32-core EPYC,
with [the command for one machine](#throughput-on-one-machine-1). It is not known which fixes added the latency, or the messages.

| Validators, and rate offered | 2c17eeb | a5f8e55 |
|---|---|---|
| 4 at 180,000: thousands settled a second | 121, 121, 121 | 119, 121, 120 |
| 16 at 40,000: p50 | 156, 152, 151 | 170, 185, 175 |
| The same: p99 | 272, 236, 238 | 315, 323, 302 |
| 150 at 3,000: p50 | 437, 355, 364 | 555, 496, 489 |
| The same: p99 | 695, 550, 596 | 876, 748, 762 |
| The same: messages that a validator sends in a second | 139, 157, 155 | 238, 247, 254 |

Under three times the best rate, the fixes up to b71afa59 cost about 3% of throughput. Both commits miss the target of `bench/overload --validators 16 --guess 65000 --seconds 8`,
in [three alternating runs](985-an-overload-with-cores-to-spare.md) on an idle 32-core EPYC. Every transfer settled.

| | 2c17eeb | b71afa59 | Target |
|---|---|---|---|
| Thousands settled a second in the overload | 45.8, 45.9, 46.3 | 43.2, 45.1, 44.4 | |
| The same, in percent of the best rate | **72, 70, 70** | **67, 72, 68** | 80 |
| Seconds from the backlog's end until latency is normal | 0.6, 1.4, 0.7 | 1.0, 1.2, 0.5 | 10 |

Each journal entry gives its own fix's cost in availability. The largest was that a bare quorum which restarted waited six seconds, until [the cosigner](1071-a-cosigner-for-every-validator.md).

### At peak load, on separate machines

| | Commit | Settled a second | p50 | Worst-window p99 | Maximum | Target |
|---|---|---|---|---|---|---|
| 150 validators in three sites, 60,000 a second, with the leader and 29% of the stake frozen in the roll call (`tidewater-freeze.csv`) | b662b0e | | | 1,174, 2,308, 1,283 | **3,726, 4,737, 4,255** | A maximum of 2,500 |
| 150 in three sites, 100,000 a second for 30 s | b662b0e | 98,600 | 834 | 16,555 | **19,555** | A maximum of 2,000 |
| The same, on other machines | d881327 | 100,900 | 486 | 3,073 | **6,839** | |
| 24 with a machine each, in three sites, 250,000 a second | b662b0e | 251,000 | 313 | **1,844** (the whole run) | 5,318 | A p99 of 1,000 |
| 24 in one site, 300,000 a second for 15 s | d881327 | **275,000** | 633 | **10,301** | 15,085 | All, with a p99 of 1,000 |

With the stake frozen, the longest gaps between receipts were 261, 360 and 236, against a target of 1,200. The other rows are one run each. At ce2520c, on other machines, 24 validators settled 158,000 a second in one site and
147,000 in three. Near the peak the median stays low and the tail does not, since [an overload falls on the largest clients](087-overload-in-the-sdk.md#why-the-largest-clients-wait-so-long).

**Two more runs at 100,000 a second never reached a verdict**, and were stopped after two and five minutes. The one whose logs were kept had carried its load to the end, and the lab was still collecting the validators' logs. [A fault with that symptom](192-h3-one-large-commit.md) has since been reproduced and fixed, but these runs have not been repeated.

### Between sites, when validators fail

From `bench/latency --accounts 200000` on an idle 32-core EPYC without IFMA, with sites 80 ms apart. These are three alternating runs of 6ec9dc9 and ce2520c, of 14 to 18 s, with the same seed for each pair.

| Scenario | Now | ce2520c | Target |
|---|---|---|---|
| `handover`, 9 validators: p50 | 188, 188, 186 | 278, 277, 278 | 200 |
| The same: worst-window p99 | 287, 285, 285 | 464, 405, 416 | 300 |
| `frozen-leader`, 20 validators: worst-window p99 | 587, 316, 559 | 1,154, 1,158, 1,117 | 800 |
| `censors`, a quarter of the stake, two of whom sometimes lead in a row: maximum latency | **1,484, 1,454, 1,473** | 3,744, 2,709, 3,305 | 1,200 |
| `laggards`: longest gap between receipts | **4,365**, 619, 748 | 6,215, 4,096, 6,346 | 1,500 |
| The same: maximum latency | 9,817, 8,208, 8,539 | 8,324, 10,763, 9,766 | |

The laggards run for a sixth of the time, and a quorum that needs them probably cannot carry the load ([journal 078](078-slow-validators.md)).
With 20 validators of uneven stake in five regions, and a close, the worst window was 535, 534 and 528 at a93201a (`regions`).

### Throughput on one machine

A 32-core EPYC without IFMA runs all the validators and the clients. These are three alternating runs of b662b0e and ce2520c. **Where processors are scarce, the present code is no faster, and its p99 is worse.**

```
epochal-lab run --out DIR --validators N --rate R --seconds 8 --warm-up 4
```

| Validators, and rate offered | Now | ce2520c |
|---|---|---|
| 4 at 110,000: p99 | 1,142, 458, 629 | 313, 293, 301 |
| 16 at 40,000: p99 | 264, 256, 245 | 176, 168, 208 |
| 50 at 16,000: p99 | 506, 528, 540 | 423, 365, 441 |
| 150 at 3,000: p99 | 508, 634, 588 | 430, 372, 371 |
| 40 at 20,000, in sites 80 ms apart: p99 | 727, 688, 676 | 684, 651, 688 |
| An idle validator, one of 150: percent of a core, against a target of 1 | **4.3 to 4.5** | 3.1 to 3.4 |

#### Overload

| Validators, and rate offered: thousands settled a second | Now | ce2520c | Target |
|---|---|---|---|
| 4 at 180,000 | **125, 124, 126** | 134, 142, 136 | Twice as high |
| 16 at 80,000 | 70, 70, 69 | 67, 72, 72 | |
| 50 at 25,000 | 25.8, 24.6, 24.9 | 24.2, 24.5, 24.7 | |
| 150 at 9,000 | **8.0, 7.6, 8.2** | 8.3, 8.7, 8.8 | 1.5 times as high |

All 32 cores are busy here, mostly with signatures, so moving work off the ordering thread gains nothing. The loss is the library's batch verifier, which replaced a hand-written one and is not used with IFMA, and the API's cost for
each message ([journal 113](113-long-terms-under-load.md#what-was-left-of-the-gap)). With 16 validators the overload's p99 was 7.4 to 8.1 s, against 2.7 to 4.5.

The first version, 4a109e9, settled 48,000, 52,000 and 49,000 with four validators that were offered 100,000, all of which 6ec9dc9 settled.

### One very large client, and rude ones

These are from `bench/clients NAME` at 5aeb340 and ce2520c, **one run each**, on one 32-core EPYC without IFMA, with under 4 MiB of state. Floods lasted 5 or 8 s.
Figures marked † are older, and from other machines. At 5aeb340 every transfer got its receipt.

| Scenario | Now | Before | Target |
|---|---|---|---|
| `one-pipe`, one client at 60,000 a second, 150 ms between sites: longest latency | 0.9 s | 4.3 s | 1.5 s |
| `deep-backlog`, 45,000 a second and as many reads, with its validator paused | 1.1 s | 29 s, or never † | 5 s |
| `frozen-home`, 45,000 a second | 0.9 s | 4.3 s † | 1.5 s |
| `one-client --threads 4`, offered 150,000 a second, 80 ms between sites: settled after the first second | **143,000** | 47,000 | 150,000 |
| The load generator's CPU for a transfer and a tenth of a read, with `--clients 1 --rate 60000` | **11.7 µs** | 13.5 µs | 10 µs for the SDK alone |
| A polite client's p99 beside `rude:one-key`, `batches`, `resends` and `reads` | 405, 148, 424 and 65 ms | Seconds † | 500 ms |
| … beside `rude:forgeries` and `impersonation` | 294 and 328 ms | 7.5 s † | 500 ms |
| … beside `rude:many-keys` | **598 ms** | The flood's length † | 500 ms |
| Throughput under `rude:one-key` and `many-keys`, against their controls | 101% and 107% | 25 to 49% † | 85% |
| Mechanisms and constants for pacing, timeouts and overload ([journal 088](088-counting-the-mechanisms.md)) | **28 and 132** | 27 and 119 | 10 and 40 |

The flood of batches ran out of signed requests before its end. In `one-client` the generator was up to half a second late, and 150,000 a second were more than it could offer evenly.

**Three times capacity.** Four validators that settled C = 84,000 a second were offered 3C for 30 s, with C resends and C reads on top, as in
[journal 046](046-what-an-overload-keeps.md#a-second-judge). They settled 93,000 a second meanwhile, which is 94% of the 99,000 at which the backlog then cleared. The p99 was under a second within 4 s of
its end, and every call got its answer. That is one run, and C came from one overload and not from a ladder. ce2520c's ancestor 2dbfa29 kept 89%, but of a higher rate: it settled 131,000.

An overload falls on the largest clients, which then wait about as long as it lasts ([journal 087](087-overload-in-the-sdk.md#why-the-largest-clients-wait-so-long)).

### Two-phase payments

Four validators on a 32-core machine that was busy with other work, at 5ca5467. Both loads run together, so each row compares like with like.
A two-phase payment waits from when its hold was due until its acceptance is certified, between one payer and one payee who needs no feed.

```
epochal-lab run --out DIR --validators 4 --rate 2000 --two-phase 2000 --clients 50 --accounts 100000 --seconds 12 --warm-up 4 --threads 2 [--round-trip-ms 80]
```

| | Transfers a second | p50, ms | p99, ms | Two-phase payments a second | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| One site, three runs | 2,000 | 27, 29, 21 | 117, 114, 27 | 2,000 | 57, 62, 46 | 235, 214, 52 |
| Three sites, 80 ms apart, one run | 2,000 | 177 | 267 | 2,000 | 359 | 458 |

The rates are those offered, and every payment settled. Offered 8,000 a second, in one run, 4,600 settled and the rest queued for
seconds, while the transfers' p50 was 55 ms. One thread of the lab signs and verifies them all, so that may be its limit and not the network's.

### Beside CometBFT

All validators share one 32-core EPYC without IFMA. These are three alternating runs of 10 s, with Epochal at 6ec9dc9 and CometBFT with the comparison's default tuning. `bench/compare 50:14000` runs one row.

| Validators, and rate offered | Thousands settled a second: Epochal | CometBFT | p99, s: Epochal | CometBFT |
|---|---|---|---|---|
| 16 at 40,000 | 40.2, 40.0, 40.1 | 10.7, 32.4, 33.4 | 0.42, 0.33, 0.27 | 14.9, 3.7, 3.6 |
| 16 at 80,000 | 60.7, 60.8, 66.9 | 19.8, 29.3, 40.6 | 10.3, 10.6, 9.1 | Unfinished |
| 50 at 14,000 | 14.0, 14.2, 14.0 | 11.2, 12.3, 12.5 | 0.60, 0.55, 0.44 | 4.2, 3.9, 3.1 |
| 50 at 25,000 | 23.1, 24.6, 24.7 | 10.0, 10.6, 13.5 | 3.8, 1.9, 2.1 | 12.3, 12.0, 10.2 |
| 150 at 3,000 | 3.1, 3.1, 3.0 | 2.3, 2.3, 2.6 | 1.01, 0.89, 0.89 | 7.0, 6.6, 4.8 |
| 150 at 9,000 | 8.0, 8.1, 8.7 | 3.3, 2.9, 3.6 | 6.4, 7.8, 4.6 | Unfinished |

The better medians are in the ratios **1.9**, 2.0 and **2.4**, against targets of 2, 2 and 3. These are not true peaks, since only two rates were tried. CometBFT kept up with none of them, so its latencies include queueing,
and other work on the host slowed it more than Epochal at the lower rates. On an earlier machine it reached 40,400, 14,400 and 3,100.
Otherwise [the comparison](../bench/cometbft/README.md) is generous to CometBFT, which keeps no Merkle state and gives its clients no proof.

### A large state

[The sizing guide](../docs/operate/sizing.md) has the conditions, every run, and what was missed.

| | ce2520c | Now | Target |
|---|---|---|---|
| One ledger, 12 GB in 1 GB of memory, uniform: transfers a second | 14,800 to 20,440 | 46,120 to 51,200 | 45,000 |
| Four validators, 16 GB in 1 GB each, uniform | about 15,000 a second | 30,000; p99 271 ms, but 808 in the worst 10 s | 30,000; 300 ms |
| Four with 8 GB cached are all restarted: seconds until a quorum votes | 17, until a receipt | 3.4 on four cores each; 2.8 on one machine | 3 |
| A newcomer on 1 Gbit/s, 80 ms from most peers: MB/s | 78 | 99.6 to 105 | 100 |

## Peak throughput at 4b04c57f

One run each, on the machines of [1132](1132-the-main-job-with-site-relays.md#the-peak), with a million accounts.

| Flags of `epochal-lab host` | Settled a second | p50 | Worst-window p99 | Cores that a validator used |
|---|---|---|---|---|
| `--validators 150 --threads 2 --rate 100000 --warm-up 30 --seconds 20`, and a `close-epoch` at 8 s | **93,436** | 592 | 23,057 | 1.05 of 1.9 |
| The same with `--rate 200000` | **104,211** | 24,732 | Infinite | 1.06 of 1.9 |
| `--validators 150 --threads 2 --rate 150000 --warm-up 20 --seconds 15`, with blocks traced | **89,465** | 9,447 | 31,605 | 0.98 of 1.9 |
| `--validators 24 --threads 8 --rate 450000 --warm-up 5 --seconds 20`, with blocks traced | **205,087** | 13,710 | 38,300 | 2.5 of 8 |

The lab failed the second run, because 604,621 transfers were still waiting 40 s after the load had ended.

## At 1965eb41 and its neighbours

### On one machine

These are three alternating runs of each commit, on an idle 32-core EPYC without IFMA. The worst window of a handover is about a fifteenth of what it was. The scale model was run at 1965eb41. The other rows are from 26e13722, where processor time and the highest rate had not changed beyond the noise.

| | Now | 1b93e7e4 |
|---|---|---|
| The scale model, with five validators in three sites at 30,000 a second: worst-window p99 | 361, 347, 350 | 5,445, 5,180, 6,310 |
| The same: p50 | 218, 215, 214 | 219, 216, 215 |
| 16 validators in one site at 30,000 a second: p50 | 141, 122, 123 | 153, 180, 156 |
| The same: p99 | 254, 217, 206 | 314, 320, 262 |
| The same: µs of processor time for a transfer, at each validator | 38.0, 41.2, 39.9 | 39.2, 37.5, 40.2 |
| Four validators that are offered 300,000 a second: thousands settled a second | 117, 127, 128 | 124, 123, 125 |

```text
bench/main-job
epochal-lab run --out DIR --validators 16 --threads 1 --rate 30000 --seconds 5
epochal-lab run --out DIR --validators 4 --rate 300000 --seconds 5
```

### The gateway

These are three runs at 1965eb41 on the same idle machine, of `bench/gateway --seconds 10` and `bench/iso20022 --seconds 10`. The first offers 20,000 payments a second to one gateway on four cores. The second offers 3,000 to two that share four cores.

| | | Target |
|---|---|---|
| JSON payments settled a second | 19,781, 19,807, 19,815 | All that are offered |
| Mean ms to queue, sign and store one, at that rate | **26, 17, 16** | 5 |
| µs of the gateway's processor time for each | 162, 156, 149 | |
| pacs.008 settled and answered a second | **2,841, 2,888, 2,877** | 3,000 |
| Their p50 at that rate | 1,198, 643, 730 | |
| µs for each, at both gateways together | 1,272, 1,173, 1,201 | |

Both misses come with little processor time to spare: the four cores were three quarters busy or more.

### Reading history

`bench/history` makes 600,000 transfers on a localnet, and reads them back with proofs through the Rust SDK, on one thread. These are three alternating runs on the same idle machine.
Statements, feeds and receipts miss their targets, because [each line is a whole receipt, and a lone one costs a whole block](1421-reading-history.md#why-statements-still-miss-their-target).

| Thousands a second | 5bd16981 | 1b93e7e4 | Target |
|---|---|---|---|
| Lines of a statement, for an account that has a tenth of the log | **34, 34, 38** | 16, 17, 15 | 200 |
| For one that has a thousandth | **4.3, 3.8, 4.3** | 4.2, 5.1, 4.6 | 200 |
| Entries of a feed | **55, 56, 62** | 19, 19, 18 | 300 |
| Old receipts, in order | **22, 25, 25** | 18, 16, 20 | 30 |
| Old receipts, at random | **5.2, 5.1, 5.3** | 5.2, 5.5, 5.6 | 30 |
| Entries that `audit` checks | 679, 793, 772 | 90, 90, 90 | 600 |

The index took **119 MiB** for 58 MiB of log and state, against a target of one and a half times. It took 427 before. Of that, 77 MiB are a journal that does not grow with the log.

A newcomer copies the state at up to 200 MiB/s by default. With [both limits](../docs/internals/state.md) lifted, it copied 978 MiB over loopback in 3.6, 1.5 and 1.5 s.

### Python and Java

These are µs of the client's processor time for each item, from [`benchmark.py`](../sdk/python/benchmark.py) and [Java's `Benchmark`](../sdk/java/README.md#the-code), and not from the lab. Three runs of each version alternated, and the earlier
one made fewer calls. The client shared two cores of a very busy machine with its localnet. There, Python settled 3,600 to 4,400 transfers a second, against a target of 8,000, and read 6,200 to 8,000 balances.

| | c8c6b9bb | 5688d974 |
|---|---|---|
| Python: a transfer, signed and settled, with 2,000 at once | **227, 190, 213** | 6,218, 4,711, 5,209 |
| The same, one at a time | 10,603, 9,868, 9,344 | 9,737, 9,511, 9,191 |
| Python: a balance, with 2,000 at once | 151, 119, 127 | 5,548, 5,345, 5,821 |
| The same, one at a time | 2,458, 2,795, 2,616 | 2,195, 3,167, 3,062 |
| Python: a line of a long proved statement | 233, 305, 225 | 384, 243, 369 |
| Python: a payment in a long feed | 193, 296, 231 | 247, 195, 478 |
| Java: a balance, in one call for many | 19, 22, 18 | |
| The same, from 512 threads | 44, **51**, 50 | 340, 375, 349 |
| The same, from 64 threads | **77, 82, 68** | 321, 285, 325 |
| The same, one at a time | 635, 945, 665 | 630, 510, 525 |
| Java: a line of a long proved statement | 44, 46, 65 | 75, 68, 54 |
| Java: a payment in a long feed | 51, 60, 64 | 68, 62, 61 |

Nothing else was settling. On a busy network each new ledger head needs a pairing, which [took Java's 19 to about 120](1410-batches-in-python-and-java.md#java).

### Not measured on this code

The main job in one site, the highest rate with short waits, failing leaders, the lab's rude clients, two-phase payments and the comparison with CometBFT have not been timed on this code.
[The journal](performance-history.md#at-d881327-and-its-neighbours) has their last figures, each with its commit. Many of them missed their targets, so do not assume that they are met now.
At ead17edc, [a cosigner on loopback](1106-the-cosigners-cost-and-a-lighter-model.md) added about 1 ms to the median. One on another machine has never been timed.

The following have only rough figures, from the simulator or from a few runs, most of them on a busy machine.

| | What is known |
|---|---|
| [Overload where processors are short](1252-a-beat-and-slow-rounds.md#overload) | Simulated validators keep their rate. 150 real ones on one machine did not at 1b93e7e4, and have not been run again |
| [Slow disks](1131-slow-disks.md) | Seven validators kept 2,000 a second. Transfers waited 0.6 to 1.2 s with syncs of 200 ms, and 3 to 7 s with syncs of a second. A handover raised those to 2.7 and 10 s |
| [Idleness](1271-an-idle-network.md) | A validator among 150 took 0.8% of a core, against a target of 1% |
| [Bundles](1320-what-holds-real-machines-back.md#bundles) | With 256 transfers to a signature, four validators that shared eight cores settled **554,000 to 1,158,000** a second, against 1,500,000 |
| [A large state](1221-a-large-state-and-its-start.md) | One ledger of 40 GB executed 51,000 to 58,000 uniform transfers a second. A start with 400 GB is projected at **60 to 110 s**, against 30. [The sizing guide](../docs/operate/sizing.md) has more |
| [The Rust SDK](1243-where-the-sdks-time-goes.md) | With the load generator it took **47 µs** of processor time for a transfer, and **38** at 300,000 a second, against 15 |

## The main job at c5331648

On the machines of [1422](1422-the-main-job-again.md).

| At c5331648 | Seed 4503 | 4504 | 4505 | 4501, without AVX-512 | Target |
|---|---|---|---|---|---|
| p99 in the worst 10-second window | **897** | **557** | **468** | **1,443** | 400 |
| p99 of the whole run | 598 | 457 | 417 | 1,017 | |
| p50 | **268** | **259** | **257** | **451** | 230 |
| Maximum latency | 1,730 | 1,274 | 1,310 | 4,381 | |
| The pause in the handover | 195 | 242 | 222 | 157 | |
| Seconds until the last newcomer is ready | 89 | 55 | 64 | | |
| Cores for each validator, with its cosigner | 0.71 | 0.71 | 0.70 | 0.99 | |

## The scale model after the fixes of known bugs

The worst-window p99 of `bench/main-job`, in ms, on a 32-core EPYC without IFMA.

| Commits | The later one | The earlier one | |
|---|---|---|---|
| 7635a129 and 02233261 | 440, 424, 390 | 403, 407, 398 | |
| 4ed1f898 and 486dc0ef | 387, 412, 418 | 368, 379, 372 | Each run of 4ed1f898 came straight after one with `--deployed`, and none of 486dc0ef did |
| 05f4da90 and 486dc0ef | 415, 415, 377, 407, 366 | 363, 680, 411, 398, 358 | Like for like, on a busier host |

The last pair's medians are 2% apart, which is within their spread. The pair before it differed by 11%, so a small loss is not ruled out.
