# 531. S21: whoever carried a plan could switch off the signers' check for a later close

It was found by attacking what narrowed [X11](386-requests-that-no-survivor-saw.md).

**How it showed.** The founders had left, and their trust files held the close that seated their successor. A copy of a plan that overlooked that close had the close written into one of its reports. `disaster sign` took it
under the same digest, with no `--give-up`, and such approvals count for the original. A plan that kept an abandoned rival of a close that the operator knew was not refused either.

**Cause.** A close that a report held was exempt, since adopting such a plan needs its committee's approval too. But the digest covers only the plan's checkpoint, so signers and survivors need not have the same reports.
Verifying them would not help: a true report can be added as well. And only checkpoints of the plan's last epoch or later were looked at.

**Fix.** The check goes by the plan's checkpoint alone. It refuses any known checkpoint from the plan's parent on that is neither that parent nor the plan's own.

**Tests.** `an_operator_that_has_seen_its_successors_seated_or_can_reach_them_signs_no_plan_that_overlooks_them` now also signs such a copy, on real processes.
`a_plan_overlooks_a_close_that_it_gives_up_and_a_rival_of_one_that_it_keeps` is in `sim/tests/scenarios/disaster.rs`.
`newcomers_that_lack_the_end_of_the_last_epoch_recover_the_network_by_accepting_loss` gives up a close that its signers know of, and that lies in the survivor's archive.

**Cost.** Whenever a plan gives up a close, each signer that knows of it must name it with `--give-up`.
