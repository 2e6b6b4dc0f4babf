# 088. Counting the mechanisms

**Problem.** At ce2520c, 27 mechanisms with 119 named constants governed pacing, timeouts and overload. The aim was 10 and 40.

**There are now 28, with 132 named constants,** by the same classification. Admission and the SDK had 13 and 55, and have 11 and 45. The rest has grown, chiefly by bounds on what
Byzantine peers can cost. The leader's single delay-based limit, which was to replace the first four rows, is not built. Bounds on memory are not counted, nor are the Python and Java SDKs.

| Mechanism | Where, in `replica` unless another crate is named | Named constants |
|---|---|---|
| **The leader's pace: 8** | | **29** |
| The gap between blocks | ordering/timing/pacer.rs | 5 |
| Two laws for the blocks in flight | ordering/timing/pacer.rs | 4 |
| When to propose | ordering/proposer.rs | 1 |
| Block size | consensus: block_size_limit.rs | 5 |
| Whether to confirm | ordering/proposer.rs | 2 |
| Relays | blocks/relays.rs | 3 |
| Checking ahead | mempool/proposal_queue | 5 |
| The election of collectors (new) | ordering/election.rs | 4 |
| **The leader's health: 6** | | **28** |
| Back-off | consensus: pacemaker.rs | 5 |
| The lengths of a view and a term | ordering/view_timer.rs | 7 |
| The ceiling on a turn (new) | ordering/turn_ceiling.rs | 1 |
| A node's own lag | ordering/timing/local_delay.rs, execution/lag.rs | 3 |
| Sitting out | ordering/timing/leader_health.rs | 5 |
| The failure detector | peers | 7 |
| **Admission: 7** | | **25** |
| Credit, with penalties | flow: credit.rs; node: limits.rs | 6 |
| The window to the leader | mempool/window.rs | 5 |
| Fair queues, and light connections | flow: hierarchy.rs; peers/weights.rs | 4 |
| Forwarding | mempool/forwarder.rs | 3 |
| Reads giving way | queries/balances.rs | 2 |
| Resting the API's threads | node: runtime/moderation.rs | 2 |
| Heartbeats and reply deadlines | node: limits.rs | 3 |
| **The SDK: 4** | | **20** |
| The queue, lanes and spreading | client: policy/lane.rs, balancer.rs | 6 |
| Timeouts, probes and back-off | client: policy/machine | 7 |
| Congestion | client: policy/health.rs | 2 |
| Ejection, and opening lanes | client: policy/health.rs | 5 |
| **Catching up: 3** | | **30** |
| The pace of state sync and backfill | sync/headroom.rs, sync/state/pace.rs | 7 |
| Three ways to choose a peer and time it | blocks/fetch.rs, sync/range_fetch.rs, sync/state | 14 |
| Serving peers by member (new) | the three servers | 9 |

## Switching the SDK's rules off

Each rule was switched off in turn. The simulator ran `fast load --rate 40000 --seconds 6 --hosts 1 --cores 2`, on the third rule of [journal 087](087-overload-in-the-sdk.md#a-censor-in-an-overload),
and other loads where noted. The lab ran the same load at a93201a, with its nodes on three cores of a very busy Xeon. Its rates varied fourfold, so only resends are given, in thousands, and only a large
step means anything.

| Switched off | Simulator | Lab | |
|---|---|---|---|
| Nothing | 9.9 | 13, 29, 63 | |
| All sharing of congestion | 26 | 338, 469, 448 | Kept |
| Excusing a congested validator that serves others | | 25, 449, 401 | Kept |
| Not spilling over to a congested validator | 9.5, and p50 11% higher | 27, 37, 154 | Kept |
| Scarce credit as a sign of congestion | 17 | 5, 19, 46 | Kept |
| Late calls as a sign of it | 9.9 | 0, 44, 16 | Kept, though nothing moved. Journal 081 found credit alone too little, and this run is too noisy to overrule that |
| Not ejecting a validator that other streams hear | 9.9 | 3, 101, 36 | Kept, for the same reason |
| A timeout that grows with each resend | 9.9 | 0, 19, 89 | Kept, though nothing moved. No scenario has a latency that stays above the timeout everywhere |
| Bearing with a queue that moves | 19 | | Kept |
| The estimator, for a fixed timeout | 16 | | Kept |
| Waiting until a later call is answered | 7.9 against 1.5, in a stall | | Kept |
| Ejecting a validator that serves nobody | 1.1 against 0.5, with a censor | | Kept |
| Spreading before credit runs out | 12% less settled, for one client | | Kept |
| The pause after a long queue | 10.3, and no change for one client | | **Deleted** |
| Probes for small lanes only | 16 | | **Replaced**, with its constant, by the last rule of journal 087 |

The node's rules for credit were not switched off. Each answers an attack that has a test.
