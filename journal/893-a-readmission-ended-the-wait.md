# 893. BUG: S53, readmitting a removed newcomer let in those that waited for it

It was found by attacking the fix of [S40](690-a-removed-newcomer-is-not-replaced.md), with random histories in which honest members replace one another at any time. Seven of 1,000 broke the bound, all in this way.

**How it showed.** The governors removed an honest newcomer during a roll call, and gave it a ceiling again before the close. It or its successor asked for the stake, too late to be called. The gain that had counted on that stake was made, and the attackers had 45 of 120.

**Cause.** The close took the newcomer to be missing only while it was marked as removed, and a new ceiling clears that mark.

**Fix.** It is missing if it was called, its frozen join has been dropped, and it has withdrawn. Only a cancellation or an eviction ends that before the close.

**Tests.** In `ledger/tests/rules/absences.rs`, `a_gain_waits_for_a_newcomer_that_was_removed_and_readmitted_in_one_roll_call` and `a_minority_stays_one_whenever_honest_members_are_replaced`, which plays 100 histories.
With the fix, 3,000 kept the bound. The model `gains.rs` now has removals during a roll call, and this flaw. Both checkers follow the rule.

**Cost.** Gains and leaves wait for one more close in that case. No layout changes.
