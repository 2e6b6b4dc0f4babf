# 551. Z11: commits forged with retired keys displaced the blocks of a signed close

What [501](501-a-report-signed-with-retired-keys.md) left of Z2.

**How it showed.** A survivor held the true checkpoint, and the blocks up to it without their QC. A Byzantine one reported other entries, with commit certificates by the leavers' retired keys.
With `--accept-loss` the plan kept the forged entries and gave up the true close.

**Cause.** Only reported entries were tried for the close before the commits. Blocks came after them, when the ledger had already left the true branch.

**Fix.** Entries and blocks alike are tried for the close before each commit.

**Test.** `forged_commits_do_not_keep_a_plan_from_a_close_that_the_survivors_missed`.

**Cost.** None. If no one report's entries, and no blocks, lead from the survivor's ledger to the close, nothing tells forged commits from true ones. Only `--accept-loss` then goes on, as [553](553-forged-commits-and-a-close-given-up.md) says.
