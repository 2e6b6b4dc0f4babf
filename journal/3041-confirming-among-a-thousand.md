# 3041. A vast committee confirms while its rounds do not queue

**The problem.** Above 256 seats only a term's last blocks were confirmed, because [confirmations hurt starved collectors](1590-why-a-silent-region-stopped-a-thousand.md). Once a leader stays for a minute, that means almost none.
In five regions a transfer then waits for the next block and its round.

All runs are simulated, in five regions, with `vast_seats=32` and a leader that stays. *Healthy* is 100 seats with Zipf's stakes and two cores, 100 µs for a message, every seventh seat three times slower, and 4,000 transfers a second.
*Starved* is [K226](bugs/K226-a-silent-region-of-a-thousand.md)'s scenario, with three seeds.

| p50; worst-window p99 | Healthy | Starved |
|---|---|---|
| Only the last blocks | 460; 641 | 862, 862, 861; 1,911, 2,013, 2,163 |
| Every block | **338; 505** | 1,007, 1,113, 980; 1,965, 2,345, 1,985 |
| Every block, 40 ms apart and not 80 | 394; 957 | |
| Only the last blocks, and three collectors in each site | | 1,105, 1,061, 1,009; 2,591, 2,581, 2,599 |

**The decision.** A leader asks for confirmations while the pace is still its beat, which it is until rounds queue for about 120 ms. That needs no new measure: starved collectors lengthen the round, and so turn them off.

Empty blocks are left out. A view's first block is then not timed, as it was in our first version. Where no sum arrived, that round included the wait before the leader solicited, so the wait grew until views failed.

**A third collector lost.** We expected it to hide a slow one. But every collector reads every other's sums, and on starved machines that cost more than it saved. The change was one constant, `COLLECTORS`.

## Slow seats do not lead

A starved leader set the worst window of the real thousand. Seats now compare their speeds (journal 3020), but in the same message as their complaints, which a vast committee cannot afford.
It can afford the part that goes to the coming leaders: each seat sends six messages in eight seconds. A seat that knows itself to be slow also stops being a collector.

Sixty seats have Zipf's stakes and one core at half speed, and every seventh has one at a ninth. Terms last 3 s, so that many seats lead. These are three seeds.

| | Worst-window p99 | p50 |
|---|---|---|
| No speeds are told | 2,656, 4,205, 4,987 | 491, 529, 1,028 |
| They are | **1,352, 1,700, 1,778** | 468, 478, 475 |

What is left is in single seconds whose median is normal. We take those to be the clients of the slow seats, and did not trace them. One such client waited 6.0 s, against at most 5.4 before.
