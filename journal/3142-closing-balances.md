# 3142. A gateway proves a day's closing balances, and keeps the cuts

**The problem.** A bank needs to be told that a day has ended, with its closing balances, and then to fetch that day's statement in pages that never change. The ledger proves only an account's present balance.

| Option | Why not |
|---|---|
| The ledger stores each account's closing balance | A larger account, and a test of the date in every transfer |
| An entry at the cut-off that lists the settlement accounts | A new kind of entry for every verifier, and nothing for other accounts |
| **The gateway works back from the proved balance** | It must read every line since the cut-off |

**The choice.** At a day's end the gateway works back for its listed accounts, when few lines have followed, and keeps that *cut*: a mark, a balance and what was held. The first call for a statement reads the lines between two cuts, and keeps one at each 10,000.
A page then needs only its own lines. Pages end by a rule that follows from the log, so every gateway has the same, and a lost store costs only time. The sequence number is the count of days since 1970 for the same reason: a counter would differ among stores.

**The event** is a call that waits, `/v1/days/DATE`, and a webhook. It is not in `/v1/events`, whose items are an account's lines and whose cursors are their places. The webhook is off unless `day_ends` is set, since present receivers would take its body for a line.

**A bug that `bench/day` found.** A cut may lie anywhere between two lines. For an account with no line all day, the day's end had been proved before its start, and so lay earlier. Its statement got 503 for good.

## An order's times

A row of times for each payment would put the store back on the path of an order that settles at once. The audit trail has each call already. So an order only carries the times at which it was taken and signed, and the log gets a line if it took over a second.
