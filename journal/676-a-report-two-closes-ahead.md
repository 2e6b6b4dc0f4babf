# 676. Z21: a report that was two closes ahead had to be left out of a disaster plan

**How it showed.** A survivor held a checkpoint two closes beyond the last state, and nobody had the entries in between. Every plan with its report was refused, even with `--accept-loss`. Without it, nothing showed that keys had retired, so forged
entries were kept, and the later committee was not asked. If it was the drafter's own report, as after a restore or in a long replay, no plan could be made at all.

**Cause.** Only a checkpoint that the rebuilt epoch's committee had signed could be given up.

**Fix.** With accepted loss, any later checkpoint in a report is given up too. It cannot be checked, so it only makes the plan harder to adopt: its committee must approve, certificates are doubted as in [675](675-a-close-that-is-left-out-of-the-plan.md), and it seats nobody.
A false one can stop a plan until its report is left out, as before. If that committee has members whom the ledger does not know, they cannot approve and the report must still be left out, which is [X11](386-requests-that-no-survivor-saw.md).

**Tests.** `a_report_that_is_two_closes_ahead_stays_in_the_plan_and_keeps_forgeries_out`, `the_committee_of_a_checkpoint_that_is_two_closes_ahead_must_approve`, and
`the_only_survivor_recovers_from_a_state_that_is_two_closes_behind_its_checkpoint` on real processes.

**Cost.** `--accept-loss` can now give up whole epochs that `--entries-from` would have kept. Without that flag the refusal says so, and `sign` still asks for `--give-up`.
