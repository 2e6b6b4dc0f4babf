# 533. S22: after a disaster, a minority that returns first could pass a third

It is what [251](251-a-join-is-taken-while-another-is-missing.md) left of S2.

**How it showed.** Ten members have 10 each, and three are Byzantine. Three honest ones lose their keys, and two of the attackers say that they have too. The recovery seats the other five, so the attackers have 10 of 50,
and the plan looks safe to its signers. At the next roll call the two answer, and the honest three are kept out or are still rebuilding. The attackers then had 30 of 70, which is enough to halt or fork the log.
No governor has done anything, and with nobody absent they would have had 30 of 100.

**Cause.** A recovery asked for each lost member's seat back, and marked that stake as never awaited, so that it would hold up no join that repairs the committee.
But the ceilings from before the disaster counted on that stake, and could still be used without it.

**Fix.** A recovery dates every ceiling anew, and a return is a request like any other. So no gain is made without all the stake that has been asked for by the next roll call, unless it is harmless.
The exception is gone, and there is no new rule of seating. A second recovery does the same again, so those that the two unseated wait for one another.

| Other rule | What goes wrong |
|---|---|
| Every ceiling counts on the unseated stake, and no date changes | A lost member that had asked to leave does not return, and old ceilings do not wait for its successor |
| Only ceilings that are older than the recovery count on it | The same. It would also need a second kind of date, to spare governors who are admitting a bank anyway one more motion |

The model `gains.rs` now has any number of recoveries, and shows the first of these and the old dates.

**Tests.** In `ledger/tests/rules/disaster.rs`, `a_minority_that_returns_first_stays_under_a_third`, `a_return_waits_for_the_successors_of_lost_leavers` and `a_return_waits_for_those_that_another_recovery_unseated`.
`a_recovered_committee_replaces_members_that_are_lost_for_good` follows [the runbook](../docs/operate/disaster.md#a-member-that-is-lost-for-good). They show the seats, and not a fork. Both checkers follow the rule.

`a_member_that_stays_lost_holds_up_no_join_and_no_return` demanded the bug. Its successor demands the same seats once that member is cancelled or has left, and none before.
The simulator's `a_disaster_at_any_step_of_a_handover_loses_nothing` had one member return while three stayed lost, and its governors now cancel those first.

**Cost.** Availability: the committee stays small until the last lost member is back. One that is lost for good, or pretends to be, holds up the other returns and every join until its operator leaves or the governors cancel it.
They can cancel all of those at once. Formats: no layout changes, but the state root after a recovery does, and so its digest. All survivors must run the same release.
