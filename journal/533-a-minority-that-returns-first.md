# 533. S22: after a disaster, a minority that returns first can pass a third

Open. It is what [251](251-a-join-is-taken-while-another-is-missing.md) left of S2. No fix has been built or tried.

**How it shows.** Ten members have 10 each, and three are Byzantine. Three honest ones lose their keys, and two of the attackers say that they have too. The recovery seats the other five, so the attackers have 10 of 50,
and the plan looks safe to its signers. At the next roll call the two answer, and the honest three are kept out or are still rebuilding. The attackers then have 30 of 70, which is enough to halt or fork the log.
No governor has done anything, and with nobody absent they would have had 30 of 100. The test shows the seats, and not a fork.

**Cause.** `unseat`, in `ledger/src/epoch/disaster.rs`, asks for each lost member's seat back, and marks that stake as never awaited, so that it holds up no join that repairs the committee.
But the ceilings from before the disaster counted on that stake, and they can still be used without it.

**What is left to try.** Let unseated stake be missing for each ceiling that is older than the recovery, and for no later one. Returns would then wait for one another unless they were harmless, and so would a survivor's rise
or a pending join, which by the rules can do the same harm. A bank that the governors admit afterwards would wait for none of the lost, and a new ceiling would let one member back alone.
The cost is that a member that is lost for good holds up the other returns until the governors cancel it. The model `gains.rs` needs a recovery first, and both checkers copy the present rule.
`a_member_that_stays_lost_holds_up_no_join_and_no_return` demands it too, and would have to be replaced.

**Until then** the governors can [cancel the return](../docs/disaster.md#afterwards) of any whom they doubt. That is no fix: they must know whom to doubt, and their motion must commit before the next close.

**Tests.** `a_minority_that_returns_first_stays_under_a_third`, in `ledger/tests/rules/disaster.rs`, is expected to fail. `members_that_return_together_have_their_old_shares` is the same history with nobody absent.
