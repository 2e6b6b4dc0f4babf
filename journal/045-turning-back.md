# 045. A stream that has shrunk turns its backlog back

**Problem.** After a failover in a deep overload, a client's oldest calls crawled at one busy validator while its younger ones were
served elsewhere ([journal 020](020-the-audit.md#the-fifth-check-after-the-line-and-the-stream-of-reads), item 12). A test now shows it:
4,000 calls fail over to a validator that holds two at a time, their own comes back, and five go home. There were two causes. A fresh
stream takes a whole backlog, and a call in a stream never chooses again while its validator is serving. And a call remembered who had
failed it, so it would not have chosen home anyway.

**Options.**

| | |
|---|---|
| Start each stream with a small window | Not built. Every ordinary burst and failover would pay round trips, and a window that had grown could still collapse |
| Let calls in a queue ask a second validator | Not built. It doubles the load just when there is too much |
| One line for the whole client | Not built. It alone would keep strict order, but resends and calls that were refused each need their own choice of validator |
| **Send what a stream cannot soon send back to the line** | Below |

**Choice.** On each answer, a stream keeps a window of unsent submissions and sixteen more, the oldest, and turns the rest back. They
give up their attempts, forget who failed them, and line up where a new call would. In line they cost nothing, and they choose afresh
when called. In the test, most now go home.

A real run then showed one client alone at 2,500 a second for 11 s, with no refusal, in an idle network. The likely cause is that
resends stood in the same line, and that their stream never widened, since each had its receipt from the first call before its own
came. Such a receipt now counts (96a00e5). That has a unit test, but the runs are too few to show that it was the cause.

Transfers that were settled over 10 s after most of some later 200 of the same client's, of about 448,000, in one run each:

| Seed | 05c2836 | [Faster validators](044-shedding-pages.md) alone | And turning back (7f811a7) | And widening (96a00e5) |
|---|---|---|---|---|
| 958 | 236,552 | 71,949 | 21,144 | 4,563 |
| 965 | | | 160,286 | 212,352 |

**So the order is better in one seed, and still not strict.** A new call goes straight to a validator that has room, while older ones
stand in another's line until those ahead have moved. One such run of 200 makes this measure count all that came before it. No call
waited over 39 s in the five seeds at 96a00e5. `pause-under-backlog.csv` passed there, with a longest wait of 11.6 s, as did the
lies `censor`, `answer-and-vanish`, `drop-requests` and `false-age`.

**Silent drops.** Since 24e414b a call that ended unanswered counted as told to retry if others on its stream were refused at any
time while it waited. Now they must have been refused while it was *unsent*. So a request that went straight out and was dropped is again
a silent drop to the lab. One that was first held back or refused, and dropped later, is still reported as busy, as it always was.
