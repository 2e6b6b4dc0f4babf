# 1321. A surge lifts the view's budget

**Problem.** Among 150 seats a view holds about 60,000 transfers until leaders with a third of the stake have each filled one. On real machines the budget first rose [after 30 s](1132-the-main-job-with-site-relays.md#the-peak).

| Option | |
|---|---|
| Validators report their own clients' rates, and the budget follows a blocking set's | It needs gossip, and fails where two banks send most of the load |
| Double after each full turn | One Byzantine leader raises it for the next |
| **Three turns in a row of over 3 MiB lift it to 32 MiB, until one is smaller or fails** | Chosen. The older rule stays beneath it, so that dead leaders do not hold a lasting load down |

**What attackers gain.** Three Byzantine leaders in a row can lift the budget for the next few views. Before, they had to stuff a blocking set's blocks through their own clients, which any member can do, though more slowly.
The worst case is thus the same, and quicker to reach: one turn of 32 MiB, which took [55 s to serve](293-kept-behind-by-many-seats.md) where 125 of 128 seats were Byzantine. Four failed views then make everyone forget.
The scenarios of 293 pass unchanged. **None of them lifts the budget first, by either way.**

**What it gave.** 150 validators on 36 machines of eight cores, with two threads each, one unchecked run each:

| Offered | | Thousands settled a second | Leaders' time lost to the budget |
|---|---|---|---|
| 450,000 | Without the surge | 110 | About a third |
| 450,000 | With it | 115 | None |
| 150,000 | With it | 121 | None |

The budget rose after 3 to 4 s, and the target was 2. **Our guess that it bounded the rate was mostly wrong.** These leaders could check only 100,000 to 180,000 a second, with 1.9 cores each and five of a machine's eight busy.
With six threads each, a checked run settled 107,000 while 200,000 were offered, and 130,000 to 260,000 as it drained. One failed view there put the budget back for three turns.

The two runs with the surge are also our only evidence about collapse on real machines: at nearly four times its capacity, the network kept 95% of its rate.

**It was taken out again,** once a scenario showed that [attackers could make a surge by themselves](bugs/1462-attackers-make-a-surge.md). The code is in eb90d167.
