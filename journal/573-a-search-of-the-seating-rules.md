# 573. A search of the seating rules

`a_minority_also_stays_one_through_withdrawals_removals_evictions_new_keys_and_disasters`, in `ledger/tests/rules/absences.rs`, plays random histories on the ledger. The governors and the honest members keep the Byzantine ceilings
under a third, counting on all honest stake that has been asked for. The attackers choose who is absent. There are joins, rises, cuts, leaves, withdrawals, ceilings, cancellations, removals, evictions, changes of node key, rekeying closes and recoveries,
both between roll calls and in them.

With [S22](533-a-minority-that-returns-first.md) and [S23](570-a-capped-member-is-not-awaited.md) fixed, [S24](571-a-removal-without-its-successor.md) broke the bound in 8 of 600 histories, and [S25](572-a-newcomer-that-makes-way.md) in 6.
Without removals and withdrawals of honest stake, none did. With all four fixed, 5,000 histories keep it. The test plays 100.

Those histories were also fed to both checkers, once. That showed one flaw in `testing/checker`, which did not know that a recovery ends the removal of a member that reported.

**What it leaves out,** as the governors' own decisions: cancelling an honest gain other than as the runbook says, removing an honest member whose rise they had counted on, and evicting an honest member. Its recoveries seat no newcomer.
