# 2930. The calm tail is the API's gathering

## The problem

A calm second of `bench/main-job` has a p99 of about 310 ms, where the simulator gives 197, and it is worse under the newcomer ([2724](2724-a-real-close-traced.md)). This entry traces both. **It changes no code.**

## The method

A throwaway build stamped one transfer in 32 at each stage, in memory, and a script joined the stamps with `transfers.csv`. The runs were on a quiet 32-core EPYC without IFMA, built without LTO, with `--seed 1`.
Up to 9% of the sample was left out at 30,000 a second, mostly since the leader had no stamp for that block's own QC. Each figure is one run, unless a range is given.

## The stages

These are means in ms, over the middle fifth and the slowest hundredth of the transfers in one `bench/main-job`.

| Stage | Seconds 10 to 16: middle | Slowest | Under the newcomer: middle | Slowest |
|---|---|---|---|---|
| **From due until the replica has it** | **36** | **64** | **30** | **92** |
| Waiting for an admission job | 2 | 2 | 3 | 2 |
| That job | 4 | 4 | 3 | 3 |
| The way to the leader | 1 | 30 | 43 | 43 |
| The leader's queue and check | 4 | 5 | 5 | 5 |
| Waiting for a block | 9 | 9 | 9 | 10 |
| From proposed to published | 1 | 1 | 1 | 1 |
| To the QC | 103 | 104 | 100 | 101 |
| To the commit at the entry node | 11 | 35 | 48 | 48 |
| **From there until the client has verified it** | **19** | **76** | **14** | **85** |
| p50 and p99 | 188 | 314 | 254 | 380 |

Ordering has almost no tail. A block commits at a distant site 148 ms after it is published, and 161 at the p99. The pace stayed at 16 ms, and over nine blocks in ten were confirmed.
A job waited 2 ms for a worker at the p99. The lab's proxy was 1 ms late, and 3 to 4 at the p99.

## The cause

**Gathering takes distance for overload.** A busy client thread asks for a period of half its calls' latency, or 32 ms if that is more, times its pressure (`runtime/gathering.rs`). The client waits that long between submissions, and the node between receipts.
The half is meant for calls that queue. Across sites a calm call takes 200 ms, so the period can reach its cap of 96, and a transfer may meet it twice. At the busiest node we saw periods of 33 to 55 ms, and 80 to 94 at the p99, on a thread that was awake for half its time.
With `--threads 2` a node has one such thread. With `--threads 4` it has two, and a calm p99 was 235 to 247.

**The detour makes it worse, now that the leader stays.** Where the leader's site has two validators, their receipts come about 80 ms sooner than the others'. The SDK goes round a validator that lags by a quarter and 60 ms ([1561](1561-who-waits-longest.md)), and its memory of one second was chosen to outlast a leader's term.
So those two took 68 to 85% of the calls, where their own clients make 30%, and their threads filled. The lab does not delay a client's link, so this lowers its median. A real client would pay the same distance itself.

**The newcomer is not a slow leader.** Its blocks took the same time. But the leaver's clients go to the other validator of that site, which then gathers more, and the leader is no longer beside it.

## The cures, each by itself

The first takes 240 ms, three round trips, off the latency before it is halved. The second turns the detour off. Both were switches in the throwaway build.

| Ten calm seconds at 30,000 | The leader | p50 | p99 |
|---|---|---|---|
| As it is, two runs | Validator 4 | 189, 203 | 309, 326 |
| **Distance is left out** | Validator 4 | 213 | **254** |
| No detour | Validator 2 | 215 | 262 |
| Both | Validator 2 | 211 | 234 |

The seed does not fix the leader, and validator 2 is alone in its site. Under it nobody is drawn away, and a run with only an unrelated switch gave 265. So the last two rows show no gain from ending the detour.

| `bench/main-job` | p50 | Calm seconds' p99 | Under the newcomer | The close's second | Worst window |
|---|---|---|---|---|---|
| As it is | 201 | 290 to 365 | 370 to 387 | 470 | 403 |
| **Distance is left out** | 215 | **249 to 268** | **256 to 261** | 426 | 363 |
| Both | 215 | 249 to 264 | 257 to 269 | 416 | 360 |

With the shorter periods the clients stayed at home, even with the detour on. An earlier run as it is, with another seed, had a worst window of 783.
At 60,000 a second and `--threads 3`, both together took the p50 from 271 to 242, and the p99 from 447 to 339.

## Wrong guesses

We suspected the workers and the pace. Under validator 4, a fixed pace gave a p99 of 309, confirming every block 297, and jobs in order of arrival 304. Larger batches at admission and at the leader gave 329. Splitting small blocks among workers took about 3 ms off a round.

## What to do next

1. **Leave distance out of the period.** The replica should tell the shell its round trip, as it tells its credit, and the period should be half of what the latency exceeds three of them by. One site is then unchanged. We expect 55 ms off a calm p99, and 120 under the newcomer.
   The constant was not kept, since it would also shorten the periods of an overload in one site. Neither form has been tried in an overload, or among 150.
2. **Then the close sets the worst window again,** at about 360. The target of 300 needs the hop that 2724 left out, and perhaps more.
3. **Judge a straggler against its own site,** so that a leader that stays draws no clients. The lab should delay a client's link to another site first, or it will show that as a loss.

The higher median and `limited.leader_checks` among 150 validators were not traced. Among five, the leader's checks take 4 ms.
