# 1241. The lab at thirty million transfers

**Problem.** The lab held a gigabyte for each million transfers, so 500,000 a second for a minute would fill a machine of 32 GB. Some overloads gave no verdict.

| Held | Bytes a transfer, from the types | Now |
|---|---|---|
| The whole trace, on every host | 53 | A host keeps its own clients' steps, and a sample of the rest |
| Each signed request, with a copy of its step | 270 | 88: the signature. The request is put together when it is due |
| The copy of the log | 200, and twice that as it grew | A file, with one offset for 1,024 entries |
| The checker's hash table, and each offer's place in the log | 90 | 17: a sorted list for each client. A receipt is compared when its entry is met |
| The coordinator's own record, sent to itself over TCP | 250 | It is moved |
| The offers | 96 | The same |

The changes were measured only together. The trace still comes from one generator, in order, so a seed gives the same transfers as before: the first six columns of `transfers.csv` had the same digest over a million rows.
We did not sort the offers on disk too. That would make memory constant, but every check would become a merge, and 31 million already fit.

## Measured

The machine was shared, with two to four times as many runnable threads as cores, so times are upper bounds.

| Run | Result |
|---|---|
| One million transfers in `run`, before and after | 1,071 MB; 641 |
| `checker_cost`: 30 million transfers, 3 million reads, 50,000 clients | 110 s and 66 s, in 5.0 GB. It found the one altered receipt |
| Three load hosts, 500,000 a second for a minute **in requests of 64**, on four cores | All 31 million were offered on time (p99 of the lag 11 ms) and passed. The coordinator peaked at 6.8 GB, and `merge` took 45 s and 5.4 GB. The one validator settled 208,000 a second |
| Three load hosts, 500,000 a second for 6 s with a signature each | **Not shown.** The lab got 5.6 cores and fell 1.4 s behind, and the validator got a third of a core. It gave its verdict, with two million unresolved, in 3.5 GB |
| 50,000 clients on six load hosts, four validators, 5,000 a second | Passed, with a p99 of 36 ms and 650 MB for each host. The lab used 3.1 cores and each validator 1.8 |
| The same, confined to four busy cores | Failed, with a stall and silent drops. Each validator got a fifth of a core |

In the run with 50,000 clients only about 36,500 connections were open at once. Each process could have 20,000 files, and we infer that the nodes closed idle connections. Use more validators, or a higher limit.

A request that waits in an overload still takes over a kilobyte, in its task and the SDK. The lab could hold a backlog as numbers, but it would then measure its own queue and not the SDK's.
