# 1272. Collectors by site and stake, for one view

**Problem.** Collectors elected themselves by round trips ([075](075-collectors.md)). A starved host measures everyone as distant, so within one site a quarter of 300 validators became collectors, and every vote went to eight.

| Option | Verdict |
|---|---|
| The kernel's round trip for the socket | Wrong behind any proxy |
| A fixed order in each site, and drop a collector that misses | Only its own site sees it miss, and the other sites' voters must learn of that. It is an election again |
| **Two for each declared site, drawn by stake for each view** | Chosen. No message and no state. A collector that misses is gone with the view, and one that is away or cannot lead is passed over. With a third Byzantine, a site has none in one view of nine |

Simulated, with three sites 80 ms apart, at 8,000 a second, one run each:

| | p50, ms | p99 | Votes a second | The busiest machine's peer thread |
|---|---|---|---|---|
| 150 seats and a close, elected | 225 | 400 | 325 | 52% |
| The same, drawn | 224 | 404 | 483 | 33% |
| 60 seats, two in each site | 216 | 315 | 454 | |
| 60 seats, one in each site | 219 | 310 | 236 | |

So where the election worked, this gains no time, and the second collector costs half as many votes again. We kept it, since with one a third of all views would cost a site two hops under attack.
To pay for some of that, a large committee's leader leaves other sites' QCs to their collectors while later blocks are under way. A network that declares no sites now has no collectors.

**What failed.** A machine seven times slower than the rest now collects in some views. It made every QC in order of arrival, fell behind, and held a transfer for 2.6 s where its test allows 1.5.
Votes now wait for the end of the turn, as QCs do, and those that commit most are counted first. The rest then need no pairing.

Our first draw picked a point in the site's total stake. One seat that told each peer another site, or that was down when a peer started, would have made peers draw different collectors, so that none had a quorum.
Each seat's place now follows from the view and that seat alone.
