# 199. K20: a crowd of observers holds a transfer for longer than the limit

Open.

**How it shows.** `taskset -c 0-7 bench/liars/run DIR crowd stuff+censor` fails its limit of 5 s. No promise of safety is broken, and the handover is made.
These are the longest waits, in seconds, of three alternating runs on an idle EPYC:

| | 2c17eeb | 001e5dd |
|---|---|---|
| `crowd` | 30.0, 25.4, 30.4 | 22.5, 40.8, 34.2 |
| `stuff+censor` | 4.1, 6.7, 3.5 | 7.3, 7.3, 6.8 |

**Cause.** Not traced. The eight cores are full, and the attackers' own processes run on them. [Sharing the ordering thread by member](190-shares-of-the-ordering-thread.md) did not
help `crowd`. `stuff+censor` seems to have become worse, and it is not known which fix did that. No fix has been tried.

**Test.** Only that command. It depends on the machine, so it cannot be an expected failure in `make test`.
