# 342. T10: a validator that had forgotten a QC helped to bypass its block

This was the second case of N1 in [139](139-c4-a-restored-machine.md), which held that it could not be closed.

**How it showed.** A Byzantine leader showed a QC to one validator, which voted on it and was rolled back. Everyone reported to its new life, which at once timed out with a lower QC. The leader then
completed a commit with a second honest vote, and used the timeout to bypass it. A transfer with a receipt was replaced. That second voter had only to be unheard for a moment.

**Cause.** A report says nothing of what its sender will vote on next. A timeout does.

**Fix.** In the views that it sits out, a validator times out only after a quorum of the others, or all of them, have. One of those is honest and shares in the commit, so its timeout brings the QC.
A seat that has challenged it is starting too, and counts, or validators that restart together would wait for each other. So does one that was just waited for in vain. After two seconds it signs all the same, for a bare quorum's sake.
It says that it cannot lead a view that it sits out, which its timeout used to say. The rule only delays a timeout, by a bounded time, so the models are unchanged.

**What remains.** The fork now needs the honest voter to be unheard for those two seconds, which is N1. (A [long view](480-a-view-that-outlasts-the-wait.md) did as well, and so did [that voter's restart](702-a-voter-that-restarts-just-then.md). Both are fixed.)

**Test.** `a_validator_that_has_forgotten_a_qc_does_not_help_to_bypass_its_block`.

**Cost.** If a validator that the quorum needs dies within two views of another's start, the view lasts up to two seconds.
