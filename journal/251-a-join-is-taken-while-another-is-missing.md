# 251. S2: a Byzantine join was taken while an honest one was kept out

It is what remained of [J1](137-no-stake-leaves-while-stake-is-missing.md).

**How it showed.** Attackers had 30 of 100. The governors admitted one more of theirs with 15, and an honest bank with 50, which would have left them 27%. The honest bank was kept from the
roll call, the other was seated, and they had 45 of 115. A rise did as well as a join.

**Cause.** A close made each join and rise that was answered, whichever others were not.

**Fix.** The ledger cannot tell a newcomer that is kept out from one that stays away, but it can tell what the governors may have counted on. A gain now waits for any missing stake that had been
asked for by the first roll call after its ceiling was set ([the rule](../docs/reference/ledger.md#what-a-ceiling-counts-on)). A gain that waits is missing in its turn.
None waits if the answered gains could give no minority of the sitting stake a third, as when a bank with 10 joins four with 25 each. With many unequal seats that is seldom so.

So whenever a ceiling is used, all the stake that sits or was asked for beside it is there. Under an older ceiling a member takes only what it could have had at an earlier close, with nobody absent. No seating rule
can deny it that, and it is [the governors' to bound](../SECURITY.md).

| Other rule | What goes wrong |
|---|---|
| A close makes all gains or none | Each Byzantine member in turn asks for stake and stays away, and keeps every bank out for another epoch |
| A gain waits once, or a few times | The attackers keep the newcomer out once more |
| A gain waits only for unanswered stake | Stake on which it counts may have answered, and be waiting itself |
| Members that a disaster unseated count as missing | The lost would hold up the joins that repair the committee |

The model `gains.rs` shows the first three.

**Tests.** `an_attackers_join_is_not_taken_while_an_honest_one_is_kept_out`, in `sim/tests/scenarios/blinded_newcomers.rs`. In `ledger/tests/rules`, `a_join_waits_for_stake_on_which_its_admission_may_have_counted`,
`one_round_of_cancellations_frees_a_newcomer_for_good` and their neighbours. `while_stake_is_missing_no_minority_reaches_a_third`, in `ledger/src/epoch/seating.rs`, tries every set of members as the Byzantine one. Both checkers refuse a gain that should have waited.

**Cost.** Availability: banks that are admitted together join together. One that is absent, or any member that asks for stake by their first roll call and stays away, holds up the others until it answers or
the governors cancel it. They can cancel all of those at once. Formats: two fields in a member's record, and so every state root.
