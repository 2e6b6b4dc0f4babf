# 332. S6: a harmless join and an old ceiling together passed a third

It was found by attacking the fix of [S2](251-a-join-is-taken-while-another-is-missing.md).

**How it showed.** An attacker had 25 of 100, and a ceiling of 33. The governors admitted one more of theirs with 10, and an honest bank with 50, which would have left them 27%. The honest bank was kept out. The
10 were seated, as harmless, and at the next close the attacker rose under its old ceiling, which counted on nobody. They had 43 of 118.

**Cause.** Gains were judged harmless one close at a time, and an old ceiling was taken to be safe because it had been before the harmless gain. The model had no harmless gains.

**Fix.** Once a gain has been made without stake on which its ceiling may count, [every ceiling counts on that stake](../docs/reference/ledger.md#what-a-ceiling-counts-on). So while it is missing, gains are made only if they are harmless,
which keeps a minority one. Counting unused ceilings in the test of harmless gains would also do, but one generous ceiling would then make every gain wait.

**Tests.** In `ledger/tests/rules/absences.rs`, `an_old_ceiling_waits_for_the_stake_without_which_a_harmless_join_was_made`, and a random search on the ledger, which found the bug too. The model `gains.rs` now has harmless gains, and this flaw.
Both checkers follow the rule.

**Cost.** After such a close, an absent member also holds up gains under older ceilings, until it answers or is cancelled. No record changes its layout.

**What is left to the governors.** If they cancel a newcomer and admit another in its place, a ceiling that counted on the first does not count on the second. [532](532-a-newcomer-in-place-of-another.md) says why.
