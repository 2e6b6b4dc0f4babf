# 572. S25: a gain did not wait for the successor of a newcomer that withdrew

It is what [251](251-a-join-is-taken-while-another-is-missing.md) left of S2.

**How it showed.** An attacker had 25 of 100. The governors admitted one more of theirs with 20, and an honest bank with 50, which was kept out. Another bank asked for 50, and the first took back its request.
The second was kept out too, the 20 were seated, and the attackers had 45 of 120. With nobody absent the first would have been seated, and its leave would have waited for the second.
Unlike in [532](532-a-newcomer-in-place-of-another.md), no governor had said to go on without that stake. A member that a disaster unseated could make way for a successor in the same manner.

**Cause.** A request that was taken back, wholly or in part, was no longer awaited, and the successor's came too late for the ceiling to count on it.

**Fix.** Stake that was awaited and is withdrawn [stays missing while any is](../docs/reference/ledger.md#what-a-ceiling-counts-on), until a close at which every join and rise is answered, or until the governors cancel its member.
That member could have held up the same gains by staying away, and cancelling it still frees them for good.

| Other rule | What goes wrong |
|---|---|
| The requests that are open inherit the date, or the ceilings are dated anew | Each Byzantine member withdraws just before it is cancelled, and hands its hold to the next |
| A withdrawal is refused while another is coming | The successor's ceiling counts on the first, so each waits for the other. And anyone could trap a newcomer's bond |

**Tests.** In `ledger/tests/rules/absences.rs`, `a_gain_waits_for_the_successor_of_a_newcomer_that_withdrew`, `a_withdrawal_holds_up_no_gain_once_it_is_cancelled_or_a_close_has_lacked_no_stake`, and
[the search](573-a-search-of-the-seating-rules.md). The model `gains.rs` has whole withdrawals, and this flaw. Both checkers follow the rule.

**Cost.** Availability: after a withdrawal, a later request that is unanswered holds up the gains that counted on the withdrawn one. The governors cancel its member, which [the status names](691-the-status-names-nobody.md),
or each absentee in turn. Formats: a third case of one field in a member's record. Every record from before has the same bytes.
