# 033. Near relays, and copies that give way

48 validators on 12 eight-core machines in three sites, 80 ms apart, with 1 Gbit/s a machine, at 30,000 a second. Single runs.

## Where relays should be

**Problem.** Rounds took either about 100 ms or about 135, with nothing changed. A stripe that goes by a relay in a third site makes
two long hops. With a third of the relays in each site, a voter needs *every* stripe from the leader's site and its own, or else
waits for the third. Chance decided.

**Choice.** Five ninths of the relays are near the leader, which leaves slack. p50 / p99 went from 359 / 522 to 325 / 492 ms. The
leader's site then sends more than its share, so a leader with a backlog draws evenly, as before.

**Wrong guess.** That TCP's BBR was pacing our bursts. CUBIC made no clear difference: 345 / 554 against 361 / 546.

## How fast to copy

**Problem.** While ten newcomers copied 2 GB each, the round grew from 107 to 190 ms. Their links were only three quarters full, but
sixteen chunks of 1 MiB can arrive together, and votes queue behind them. No fixed rate suits both a data centre and a shared link.

| | Copies, MB/s | Meanwhile: p50 / p99 of a typical second, ms |
|---|---|---|
| A fixed rate (a7bb9ee) | 63–68 | 520 / 830 |
| The copier pings a peer every 40 ms, and slows while answers are 8 ms late, to an eighth at most | 29–32 | 380 / 560 |

Without any copy it was about 360 / 510. The copies ran near their floor, since those links vary by 8 ms anyway. With 150 validators
and a threshold of 12 ms, only three of the newcomers were seated by a close 90 s after they started. So the floor is now a fifth.
**This is a trade:** on a busy link, waits are shorter and a join takes up to twice as long.

**What failed.** Charging each chunk against the rate when it is asked for, at the size of the last answer, so that answers would not
bunch. Two tests of the copy then failed: a resumed copy fetched too much, and a lying server was asked again. It is charged when it
arrives, as before, and the number of chunks in hand shrinks with the rate.
