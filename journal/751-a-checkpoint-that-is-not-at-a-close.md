# 751. R21: a false checkpoint made a disaster plan drop commits that honest reports proved

A consequence of the fixes for [Z21](676-a-report-two-closes-ahead.md) and [Z22](677-a-state-from-before-the-first-recovery.md).

**How it showed.** A node that was named with `--believe` reported an unsigned checkpoint whose head was that of an early commit. With `--accept-loss` the plan ended there, although an honest report had the later entries
and their commit certificate. The liar needed no retired keys, and nothing named it.

**Cause.** The planner executed up to the head of a reported close and stopped, without asking whether the epoch had closed there. The checkpoint was then given up, and the commits beyond it counted as out of reach.

**Fix.** A report is false, and is named, if the ledger reaches the head of its checkpoint and has not closed the epoch. That holds for a signed checkpoint too, which retired keys can make.

**Tests.** `a_checkpoint_that_is_not_at_a_close_does_not_cut_the_log_short`, and `an_invented_checkpoint_makes_no_plan_drop_what_honest_reports_prove`, which found it.

**Cost.** None. Such a report has to be left out.
