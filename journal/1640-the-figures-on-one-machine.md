# 1640. On one machine, joins and bundles meet their targets, and three things got worse

**Problem.** Failing leaders, overload, bundles and the comparison with CometBFT had no figures from an idle machine for the present design. [The performance page](../docs/reference/performance.md#on-one-machine) has the results. This entry has the method, and what that page leaves out.

## Method

Each set ran on its own idle EPYC of 32 threads without IFMA, in three rounds that alternated with 1b93e7e4. The checker passed every run of the lab.

At c56594a7, with seeds 164011 to 164013. CometBFT v0.40.1 took the old version's turn at 150 validators, and the old lab has no bundles.

```text
cometbench bench --validators 150 --rate 3100 --seconds 12 --dir DIR          # and 4500
epochal-lab run --out DIR --validators 150 --rate 12000 --seconds 12          # and 16000
epochal-lab run --out DIR --validators 4 --rate 1600000 --transfers-per-request 256 --seconds 5
bench/latency --out DIR --only frozen-leader censors
printf 'at_ms,action,validators,value\n2000,join,4,1000\n12000,pause,4,\n20000,resume,4,\n34000,close-epoch,,\n' > join.csv
epochal-lab run --out DIR --validators 4 --rate 30000 --seconds 40 --threads 2 --events join.csv
```

At 1bb54bb5, with seeds 164021 to 164023. That is before the gateway's fixes in effe1f67. The last four commands ran on the new code only, and the last only twice.

```text
bench/main-job
epochal-lab run --out DIR --validators 4 --rate 300000 --seconds 5            # and 1000
epochal-lab run --out DIR --validators 16 --threads 1 --rate 30000 --seconds 5
bench/history
taskset -c 4-31 bench/gateway --seconds 10
taskset -c 4-31 bench/iso20022 --seconds 10
bench/overload --validators 16 --guess 60000 --seconds 5
```

## What got worse

None of these was traced. The generator's time is its cores over the settled rate.

| | Now | 1b93e7e4 |
|---|---|---|
| Censors: the longest gap between receipts, ms | 429, 615, 609 | 185, 182, 160 |
| The same: worst-window p99 | 1,445, 1,442, 1,449 | 1,378, 1,355, 1,355 |
| The same: p50 | 201, 201, 202 | 196, 196, 197 |
| Four validators at 1,000 a second: p99 | 32, 75, 31 | 30, 30, 29 |
| The same: a validator's µs for a transfer | 764, 757, 760 | 610, 628, 577 |
| The generator's µs for a transfer, in the scale model | 89, 84, 84 | 78, 75, 76 |

Offered 300,000, the generator is cheaper than it was: 42, 41 and 46 µs, against 68, 49 and 52.

Two more figures are worse than [at 1965eb41](performance-history.md#at-1965eb41-and-its-neighbours), but that was another machine, so the code may not be the cause.
The scale model's median worst window went from 350 to 400 ms, while 1b93e7e4's went from 5,445 to 6,027. The gateway's time to store went from 17 to 40 ms.

## 150 validators

| | Offered | Settled a second | p99, s | µs a transfer |
|---|---|---|---|---|
| CometBFT | 3,100 | 2,572, 2,824, 2,729 | 6.3, 4.6, 4.6 | 77, 66, 69 |
| CometBFT | 4,500 | 3,503, 3,582, 3,621 | 8.2, 7.4, 7.2 | 57, 55, 55 |
| Epochal | 12,000 | 5,471, 6,314, 5,509 | 22, 19, 23 | 33, 30, 33 |
| Epochal | 16,000 | 5,969, 6,435, 5,996 | 28, 27, 30 | 31, 29, 30 |

Epochal's p99 is its worst window's. Neither system kept up, and neither's peak was sought, so the ratio of 1.7 compares two overloads. CometBFT's rate was still rising with the offer.
We had guessed that 12,000 was near Epochal's ceiling. It was twice that: the validators used 27 to 28 of the 32 threads. Five times CometBFT's rate would leave each about 10 µs for a transfer, and the signature alone takes 11.
On another machine, 6ec9dc9 settled over 8,000 of 9,000 offered, so a lighter offer may settle more.

## The rest

- Overloaded, sixteen validators kept 45,907 of 67,922 a second, and 43,215 of 63,475. Latency was normal 1.1 and 0.9 s after the backlog had cleared. The share is no better than in [journal 985](985-an-overload-with-cores-to-spare.md), whose overloads lasted 8 s.
- Bundles had a p99 of 377, 404 and 455 ms, at 1.8 to 1.9 µs a transfer. The lab gave the executor as a limit for 95 to 97% of the time, so little is left above that rate.
- The gateway took 164, 164 and 167 µs for a JSON payment. Both gateways together took 1,254, 1,288 and 1,369 for a pacs.008.
