# 582. Z15: a disaster plan dropped an epoch, and broke the chain of checkpoints, after a close that no report had signed

It was found by the random reports of [580](580-entries-that-the-reports-prove-together.md).

**How it showed.** One report led to a close, and lacked its checkpoint. Another's entries began just after it, and that report held the next checkpoint. The plan went on to that one, and left out the epoch after it.
It also wrote the first checkpoint without signatures, which peers accept only just before a recovery.

**Cause.** After one unsigned close the plan assumed that no later epoch had begun.

**Fix.** A signed close proves those before it, and the plan goes on from there. An unsigned checkpoint is written only if it is the recovery's parent. A node fetches any other from its peers, like one that it has lost.

**Test.** `the_epochs_after_a_close_whose_checkpoint_no_report_holds_are_kept`. It checks the plan, and that the node fetches the checkpoint.

**Cost.** None.
