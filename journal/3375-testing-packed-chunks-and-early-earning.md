# 3375. Testing packed chunks, and a leader's first second

A tester took the changes of [3220](3220-liars-among-150.md), [3221](3221-hiccups-and-swamped-nodes.md) and [3240](3240-a-newcomer-on-a-busy-log.md), and found [K1151](bugs/K1151-a-late-leader-earned-more-than-voters-allowed.md).

## The state sync

These ran on real processes, with four founders that kept statements, and the lab checked each log.

| Run | Result |
|---|---|
| A wiped node of today's, among three of 486dc0ef. Then a wiped node of 486dc0ef, among three of today's, under protocol 3 | Each copied 31 MiB in under 1.5 s, and every promise held |
| A newcomer was killed about a third of the way through 123 MiB, while one server corrupted its answers | It fetched 85 MiB more, and took its seat |
| A newcomer was killed just after its copy | It took its seat. Its lists of accounts gave `CATCHING_UP` or `NOT_YET` for about 4 s after its start, and were then right |

The rest was read. A liar's chunk unpacks into at most 1 MiB, in safe code. Both sides' rates count the unpacked pages. The waiting words are sorted stably, so the last still wins. A node verifies each list against the ledger before it sends it.

**Small chunks have not weakened the simulator's tests.** The scenarios with narrow links replay the log or only carry blocks. Those that copy megabytes have links of 10 Gbit/s, or none, and the random runs' states are under 100 KB.
So the simulator still charges what is sent. As a model it now flatters a newcomer's link, which its page says.

## The wait of 3.6 s

3221 left that untraced. It comes again with 36 seats at 3,000 a second, seed 1, and `--event 1000,starve,leader,40`. Eight runs with other seeds or a lower rate had longest waits of 0.8 to 1.3 s.

The leader had gone in time. Five transfers of two clients waited at the starved validator itself, for its receipts. Those clients sent them elsewhere only after 3.1 to 3.5 s, which is about the SDK's longest timeout, and had each receipt 81 ms later.
We did not find which of the SDK's rules gave it that long.

A frozen leader goes no later than before, since a stall and a late pong are still complained of at once.
