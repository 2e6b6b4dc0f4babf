# 580. Z13: a disaster plan dropped saved transfers that the reports proved only together

What [550](550-entries-in-two-reports.md) left of Z10.

**How it showed.** A new test cuts reports at random from one history with two closes, adds up to two from histories that the same keys have forged, and drafts plans with and without `--accept-loss`.
In its first run, of 1,573 plans from 3,000 sets of reports, 24 dropped commits that the reports proved although all were honest, 42 did so beside a false report ([581](581-a-plan-that-contradicts-a-commit.md) is the other cause), and 19 kept forged entries.

**Cause.** A report's entries were tried only against its own certificates, and blocks only against a QC or a close. So `--accept-loss` dropped blocks whose commit certificate named a missing child,
and entries that began after another survivor's uncommitted blocks.

**Fix.** One search, in `proof.rs`, replaces the three. It tries each report's entries and each branch of blocks, alone and followed by another report's entries, against every certified head in any report.

**Tests.** `blocks_and_entries_are_joined_and_a_certificate_proves_them_from_any_report` and `a_plan_from_any_reports_keeps_what_honest_ones_prove_and_nothing_forged`. Its histories have no failed views beyond those of one absent leader.
Those of `honest_reports_with_abandoned_branches_always_give_a_plan_if_loss_is_accepted` have many, and it found nothing more.

**Cost.** Every reported commit certificate from the drafter's position on is verified, and reported blocks are executed again at each step.
