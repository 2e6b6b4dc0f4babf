# 250. S1: a newcomer is kept too far behind to answer a summons

Partly fixed here, and the rest by [a throttle](655-a-throttle-for-a-newcomer.md). It is a variant of [J1](137-no-stake-leaves-while-stake-is-missing.md).

**How it showed.** J1's attackers, with a fifth of the stake, began 20 s before the roll call and not 2 s, and filled their turns with single transfers and not batches. A healthy newcomer fell 790,000 entries behind, answered
no summons, and got no seat. The leaves waited, so the attackers' share did not grow. They could do that at every close.

**Cause.** The newcomer must fetch all that the attackers withhold, from servers that they crowd, and it fetched half as fast as they ordered. As a member without a seat it had a small weight. And it asked for all its pages of whichever
peer seemed quickest, where they queued and timed out together, and were then asked for again of one other peer, often an attacker.

**Fix.** A newcomer is weighed as if it had the seat that it asks for. It could take that seat at any close, so the bound on Byzantine weight rests on the same ceilings as the bound on stake. And a peer's expected wait is multiplied by the pages
that it owes, which spreads a replay over the servers, and away from those that never answer. The newcomer now stays near the head while the attackers order 84,000 entries in each turn.

**What remained.** Turns of 32 MiB, or 174,000 entries, still outran it. A newcomer that asks for little stake gains little weight. A replay of large batches fetches one range at a time.

| Tried or considered | Result |
|---|---|
| Four times the ranges and the memory | No quicker: more pages queue at one server |
| Spreading alone | About a tenth quicker |
| Not counting finished ranges against the eight, so that a silent server holds up no others | It is 500,000 entries behind after 9 s of the largest turns, and not 8. Sixteen ranges, or forgiving a crowded server its delays, add next to nothing |
| Serving history at 64 MiB/s, and not 32 | The same after 10 s |
| Both, and that forgiveness | A newcomer that asks for a mean stake keeps up, at most 211,000 behind. One that asks for a hundredth of the stake is lost after 7 s. So it is no cure, and it would double what a crowd can make each validator read. It was not kept |
| Answering from any distance | The leaves would go, and the committee would stall until the newcomers had caught up |
| A longer grace | The attackers begin earlier |

A cure must keep what Byzantine leaders can order below what a newcomer is sure to be served. That means much smaller turns while a newcomer lags, which a Byzantine newcomer could bring about at will, or validators that push blocks to newcomers.

**Tests.** In `sim/tests/scenarios/blinded_newcomers.rs`, `a_long_siege_of_small_requests_keeps_no_bank_out`, and `a_long_siege_with_the_largest_turns_keeps_no_bank_out`, which needs the throttle.

**Cost.** A member that has asked for a seat takes that seat's share of each server, and of a leader's queue, before it sits. No format changes.
