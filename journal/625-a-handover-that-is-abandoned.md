# 625. W24: attackers kept timeouts short with handovers that they then abandoned

Found by attacking the fix for [W20](490-only-empty-terms-are-helped.md).

**How it showed.** In the simulator, two validators of seven hid an honest one with a round trip of a minute. They let the leader before each of them put its requests into its `last` block, made that block's QC themselves,
and showed it to one validator that had yet to time out. They then built on the view's TC. No transfer was saved in an hour and 700 views, and timeouts did not grow.

**Cause.** A validator counted a handover if it saw the `last` QC before it had itself timed out. The argument for progress took that to mean that no TC of the view exists, but the others can still make one.
One honest validator with short timeouts and the attackers are a blocking set, and end every view.

**Fix.** A handover resets the time of failures, and undoes a round of doubt, only when its `last` block is committed. Whether we had timed out no longer matters. A validator forgets its own slow steps on the same terms, so Byzantine
leaders cannot wipe that figure again and again.

**Test.** `split_views::a_step_down_that_is_then_abandoned_does_not_keep_timeouts_short`, in which the transfer now takes twelve minutes.

**Cost.** Long timeouts fall one commit later, and not at a node that is replaying. No format changed.

## The budget

It still follows the certificates that open views, so attackers can drive validators' budgets apart. In `split_views::large_requests_are_placed_although_attackers_drive_the_budgets_apart` they reach 256 KiB against 2 MiB, and six honest
views later they are equal again. An honest view that fails shrinks every budget, and one that is handed over places requests, so the attack costs only throughput.
