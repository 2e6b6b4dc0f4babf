# 2625. Testing laggards and sitting out

A tester read [2560](2560-sitting-out-for-slow-syncs.md) and [2561](2561-serving-to-finish.md) for what a liar can do, and then ran them on real processes, once each, with a debug build on a crowded machine.

**What broke.** A liar that said "not now" at once could hold up a replay ([R721](bugs/R721-a-liar-that-says-not-now-holds-a-replay.md)). The table gives the seconds that a replay took in a unit test,
with one liar among four, and honest pages that took 300 ms.

| The liar | Entries | Before | A refusal counts for 600 ms | Refusers are also passed over |
|---|---|---|---|---|
| Is silent | 300,000 | 3.2 | 3.2 | |
| Refuses at once | 300,000 | 236 | 3.0 | |
| Is silent | 1,000,000 | | 9.0 | 9.0 |
| Serves one page in twenty, and refuses the rest | 1,000,000 | | 56 | 7.2 |

A liar that keeps each request for a second before it refuses cost up to 2.4 times what a silent one did, with the first change alone. It was not measured again.

**What held,** before that fix. In every run each laggard became level, and every transfer got its receipt.

| Network | Faults |
|---|---|
| Ten validators, of which six or seven restarted together | Two closes; `--deployed`; empty disks; a server frozen and another killed; a server that corrupts and crowds; one that withholds. The gaps were only about a page |
| Nineteen, of which fifteen or sixteen were down for 16 s, at 800 a second and 1 MiB/s | Laggards of 486dc0ef were level within 24 s. With a corrupting server and a close, new ones were within 18 s. New laggards also caught up from servers of 486dc0ef, but they started one by one |
| Four, 80 ms apart | All disks slow, and then all cosigners; a slow disk or cosigner that the quorum needs; two slow validators through a close and a freeze. With syncs of 400 to 700 ms, the longest gap in receipts was 3 s |

None of the eight places that [2562](2562-heads-minorities-and-shared-rates.md) leaves was driven to its limit.

**The changed tests.** The test of equal bytes had become one-sided without need, since both members get 1,449 pages. It is two-sided again. The test that a peer keeps its newest requests rightly became one of the refusal.
`wire-8.txt` only gained a line, which is an answer that version 8 already had. The planted bugs that moved still make the same mistakes. They were read, and not run.
