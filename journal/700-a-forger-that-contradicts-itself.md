# 700. T40: one stranger with retired keys kept a returning validator from voting

It was found by attacking the fix of [T33](591-a-rival-that-was-shown-in-time.md), which caused it.

**How it showed.** A validator had missed a close, and was cut off for a second as it started. A stranger sent it one page: a forged end of its epoch, and two ends of the next.
It then met all of its old committee, followed the true checkpoint, and executed nothing in the new epoch. A longer forged branch would have kept it out for as many epochs, or until it was given a digest.

**Cause.** Two checkpoints for epoch E were taken to show that every epoch up to E was over. They show that only of the branch that they lie on.

**Fix.** An epoch is known to be over only if the two checkpoints both follow the one that began it. Any other conflict leaves the validator in doubt, and [701](701-doubt-shut-out-honest-strangers.md) keeps it from a false sequel then.

**Test.** `a_stranger_whose_branch_contradicts_itself_does_not_keep_a_validator_from_voting`, in `rival_checkpoints/`.

**Cost.** None. The stranger can still shut the validator's reads until it is given a digest, as it always could.
