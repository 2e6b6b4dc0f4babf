# 2724. A real close, traced

## The problem

A close pauses the log for 200 to 360 ms on real machines. Once the leader stays, that sets the worst window of `bench/main-job`, whose target is a p99 of 300 ms.

## The trace

These are six runs of `bench/main-job` on a quiet 32-core EPYC, built without LTO, with `RUST_LOG=info,blocks=trace`. Times are in ms from when the old leader had executed the closing block, and a long hop is 40.

| Step | Time | Long hops so far |
|---|---|---|
| The close commits at the other sites | 143 to 155 | 3 |
| The checkpoint's share is on record | 2 to 6 later | |
| The last site has a quorum of shares, and enters the epoch | 194 to 201 | 4 |
| The first block is proposed | At once | |
| **It is published** | **16 to 34 later** | |
| The other sites see it | 251 to 278 | 5 |
| It commits there | 343 to 374, where the trace caught it | 7 |

The only large piece of local work is the first proposal's record. It waited for the trust file, which the ordering thread replaced, and then in turn for the log, the keyring, the erasure of the old keyring, the record and the cosigner. That is about nine syncs.
Voters make the same syncs while the block travels.

## What changed

**The first leader opens its term with its share of the checkpoint.** That batch names the checkpoint as the root of the next epoch's first view, so every proposal there needs only a fence. The record has no new field: a new life that finds the checkpoint signed gives that view up.
The model `fences` has the rule and two weakenings of it. It holds only from protocol version 4, since the release before would not give the view up. Nobody signs a block before the checkpoint is certified.

**The trust file is written by the log lane,** ahead of the tasks that must follow it, and no longer blocks the ordering thread. A conflict is still saved at once.

**Later proposals do not wait for the first** ([2722](2722-the-walls-behind-the-leader.md)). The first three blocks left within 2 to 7 ms, where they had taken 4 to 9. That was [taken back](bugs/R881-stale-proposals-behind-a-slow-first.md).

In the simulator, with five validators and syncs of 3 ms, the first change alone took the worst window from 258, 256 and 255 ms to 244, 253 and 252. The longest wait fell from 387, 382 and 377 to 366, 374 and 365.
**It does not show in `bench/main-job`,** where the first leader is always the newcomer. That signs no checkpoint, so its first block still waits for its syncs.

## The figures

Both columns have an early form of the leader that stays. The runs alternated.

| `bench/main-job` | Before | With this entry and 2722 |
|---|---|---|
| Worst-window p99 | 760, 772, 860 | **360, 396, 520** |
| The p99 of the close's second | 930, 686, 1,063 | 431, 470, 629 |
| p50 | 203, 219, 208 | 220, 219, 196 |
| The p99 of most calm seconds before the close | 275 to 340 | 265 to 330 |
| And of the last three seconds, under the newcomer | 371 to 914 | 310 to 388 |

We did not time the changes apart on real processes. Before them the waits stayed high for seconds after the close, which points at the forwarding window and not at the syncs.

## The target is missed, and the close is no longer the main reason

A calm second's p99 is already about 300 ms, where the simulator gives 197. The newcomer's sync and its replay each raised one or two seconds by up to 70 ms, and set no worst window.
Under the newcomer as leader, calm seconds were 25 to 80 ms worse. Neither that nor the calm tail has been traced.

## What we did not build

**Proposing before the checkpoint is certified** would save one long hop, and the open term would now allow it. But a window's p99 ignores the worst 100 ms of requests. With a new leader, those that reach the old one late wait almost as long as before, so we computed a gain of about 20 ms, and of 40 if the leader carried on.
That is less than the calm tail's excess, so the tail comes first.
