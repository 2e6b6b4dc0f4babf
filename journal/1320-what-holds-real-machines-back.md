# 1320. What holds real machines back

**The question, written before the runs.** 24 validators of eight cores settle [205,000 transfers a second](1132-the-main-job-with-site-relays.md#the-peak) with no thread full, and the simulator settles 500,000. Which limit is in force?
One machine cannot say, since nine validators and their clients need about 70 cores at that rate, and real links.

**The answer is Little's law, at the leader.** It had three jobs of 1,024 signatures in flight. A job's trip to a worker and back through the ordering thread took about 15 ms, and 3,072 in 15 ms is 205,000 a second.
No thread was full, because each waited for another. The simulator's threads wake at once, and these virtual machines' took milliseconds.

**500,000 a second was not reached.** Twelve or 24 validators now settle 320,000 to 440,000, and 150 on shared machines about 110,000.

## How we found it

Each node now [counts the time](../docs/operate/monitoring.md) for which each limit is in force. Credit and the forwarding window, our two suspects, were in force all the time, but only because they follow what is placed: the leader's queue was never empty.
The first counters blamed the building of blocks, for 62% of the time. A line for each proposal then showed that most blocks took all that had been checked, which was three or four jobs' worth. So a block that is short while a whole job waits now counts against the checks.

## What each change gained

Twelve validators had a machine of eight cores each, in three sites 80 ms apart, and six more machines offered the load. Each figure is one run of 10 s, read from the nodes' counters and **not checked**. The hosts withheld up to three cores of a machine, so **differences under 15% are noise**.

| Offered 450,000; each row adds to the last | Thousands a second | The leader waited most for |
|---|---|---|
| Before | 219 | |
| Up to twelve jobs, three blocks built at once, and each client's requests side by side. They were not timed apart | 288 | Checks |
| Sixteen jobs | 295 | Checks |
| Larger blocks and parts of them, under the profiler | 312 | Checks |
| Eight arenas in the allocator, and a slower decay | 366 | Checks |
| Twelve jobs of 4,096 | 395 | Checks and building alike |

| Offered 550,000, on other machines, at 62001858 | | |
|---|---|---|
| With eight arenas; with the slower decay; with both, under the profiler | 404; 431; 394 | Building and signing, 62%; the change of leader, 23% |
| Without IFMA, on a third set: before; after | 123; 187 | Checks |

The output of the run with the allocator as it is was lost. The other three show no order, so it stays. Two more changes came from a profile of leaders alone:

- **Names were hashed under the lock** that all jobs share, which took about a quarter of a core in series. The set now holds digests that are made beforehand.
- **The screen searched every speculative block** for each request's sender. Remembering the answers took that from 17% of the ordering thread's samples to 6%.

With twelve jobs of 4,096, up to 90,000 checked requests then waited while blocks waited for a worker. So there are at most six. That was not timed alone.

## Cold connections

Among 24, most seats lead for the first time in a run, and their links have carried only votes. Linux's buffers begin small, and grow by round trips.

| 24 validators, offered 600,000 | Thousands a second | p90 from published to certified, ms | Seconds to the full rate |
|---|---|---|---|
| Linux's buffers, with BBR | 323 | 413 | 6 |
| The same, with a view's budget of 64 MiB | 396 | | 6 |
| Lanes, with nodes forced to keep their hubs | 378 | 200 | 4 |
| [Large buffers](../docs/operate/sizing.md#links-between-sites) from the start. The hosts withheld 1.3 cores, where they had 0.7 | 324 | 214 | 3 |
| The same with CUBIC; 1.2 cores | 379 | 224 | 3 |

A socket's own `SO_RCVBUF` is capped at 208 KiB by default and ends autotuning, so this is left to the operator. The larger budget would double [the longest halt](1321-a-surge-lifts-the-budget.md), and was not kept.
Nodes that are not forced leave their hubs in an overload, and then only a tenth of the blocks were made of batches. At 150 seats, forced lanes fell to 27,000 a second, with blocks of about 700. We suspect requests that were sent again, and did not trace it.

## The roofline now

These are cores at one of 24 validators at about 400,000 a second. A core here is one hardware thread.

| Stage | Cores | µs a transfer | Full at |
|---|---|---|---|
| Workers: signatures, shards and receipts | 1.15 to 1.35 | 3.0; the signature's floor is about 2.3 | |
| The executor's thread; its hashing threads | 0.45 to 0.5; 0.35 | 1.2; 0.9 | 850,000, and about half that on a starved host |
| The ordering thread, with 13,000 to 51,000 of the node's own clients' | 0.3 to 0.5 | 0.8 to 1.2, pairings included | 800,000 at the busiest |
| Clients; peers | 0.25 to 0.4; 0.25 | 0.8; 0.6 | |
| A leader's term of 32 MiB, which is 370,000 transfers | | 1.3 to 1.7 of elapsed time, and 2.7 on a starved host | |
| The change of leader that follows | | 0.5, since it takes 200 ms | **With the term: 450,000 to 560,000, and 310,000** |

So one leader at a time is just short of the target on quiet machines. The ordering thread is not the limit, so admission was not moved off it, and [1232](1232-signatures-and-the-mempool.md)'s changes were not tried again.
The SDK and generator took 38 µs a transfer at 300,000 a second. Their profile is still flat. A longer beat at 150 seats was not tried.

At 150 seats, four or five validators share a machine, and a leader's cycle from one block to the next takes 30 to 50 ms. A block may hold 40 ms of the rate, so that may be the next cap.
On a busy machine, three alternating pairs with 40 and 80 ms gave 90, 38 and 62 thousand a second against 51, 51 and 93. That shows nothing, so it stays.

## Bundles

The block size limit followed entries, and a million bundled transfers are 4,000 of those. So 24 validators settled 960,000 a second, with full blocks held back for 54% of the time. Four transfers now count as an entry.
Four validators on eight cores of a busy machine, with the limit raised by that much, settled **1,158, 769 and 554** thousand a second, against 723, 521 and 433 in alternating runs. All passed the checker, and the executor was then the limit.
