# 584. Z17: an archive kept a checkpoint that a recovery had given up, in place of the recovery checkpoint

It was noted with [531](531-a-report-that-only-the-signers-see.md), and the runbook left it to the operator.

**How it showed.** The node counted the recovery checkpoint as archived, and never uploaded it. `verify --archive` with the recovery's digest then failed on a sound log, and the archive could not have given that checkpoint back.
From the code, `audit --archive` calls such a log wrong once it passes the recovery, and `verify` from an earlier digest follows the close that was given up. Nodes check what they fetch against their own trust, and clients read no archive, so neither is misled.

**Cause.** The archiver went by the object's name, which holds only the epoch.

**Fix.** The scrub compares the archive's copy of an unsigned checkpoint with the node's own. If the node's is a recovery from the same parent, it copies the object to `given-up-DIGEST`, and uploads its own. So it does with
checkpoints that follow one that was set aside, as it gets its own for those epochs. No other rival is replaced, and nothing is deleted.

**Tests.** `checkpoints_that_a_recovery_gave_up_are_set_aside_and_no_others`, and `newcomers_that_lack_the_end_of_the_last_epoch_recover_the_network_by_accepting_loss` on real processes.

**Cost.** One read from the archive whenever the scrub comes to an unsigned checkpoint, and to any checkpoint once one has been set aside. It comes to one a second, so the replacement can take a second for each epoch.
