# 262. T3: strangers made a validator doubt the checkpoint that it had signed

**How it showed.** A validator signed a close and went down, and its peers left. On its return one stranger showed it the true checkpoint, and another a rival by the
retired keys. It recorded a conflict, stopped hearing strangers, and stayed in the old epoch until its operator gave it a digest.

**Cause.** The path for strangers ([183](183-a-sleeper-refuses-the-new-committee.md)) judged checkpoints by the trust file alone, and not by the node's own close ([141](141-a-rival-to-its-own-checkpoint.md)).

**Fix.** A stranger's page ends at a rival to the node's own checkpoint. A hearing that began before that checkpoint, or in an earlier epoch, is dropped.

**Test.** `strangers_cannot_make_a_validator_give_up_the_checkpoint_that_it_signed`.

**Cost.** None.
