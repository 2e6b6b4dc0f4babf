# 591. T33: a validator followed a forged checkpoint although it was offered the true one in time

It was found by attacking the hearing of [T1](260-a-rival-that-comes-first.md). The first case was listed as part of T1, in [530](530-a-retired-key-that-stands-in.md).

**How it showed.** A validator had missed a close, and could not reach a third of its old committee. Forgers with the retired voting keys and one node key led it into their history in four ways.

1. An honest stranger showed it the true checkpoint during the hearing, and the forger's was followed.
2. An honest peer did, and the forger had as much stake.
3. The forger's page began with a true checkpoint. The forged one behind it was followed in the same instant, before anyone whom the first had seated could connect.
4. The forger carried the old epoch on, and the validator executed that while a stranger's true checkpoint waited.

**Cause.** After three seconds the hearing chose between rivals, by less stake than proves anything. And it did not hear strangers, so the three seconds gave a new committee no say.

**Fix.** A hearing that the peers do not end at once is open to strangers. If it ends with two certified checkpoints, the validator keeps the evidence, and follows neither until a blocking stake names one or it is given a digest.
It executes nothing of an epoch that it knows to be over. That holds across a restart.
Renewing the three seconds for each checkpoint of a page would have mended only the third case, and a validator with one peer would never catch up with short epochs.

**Tests.** In `rival_checkpoints/`, in the order above: `a_forger_with_one_old_node_key_is_not_followed_ahead_of_honest_strangers`, which was expected to fail, `a_validator_that_is_shown_two_checkpoints_follows_neither_without_a_blocking_stake`,
`a_page_whose_second_checkpoint_is_forged_is_not_followed_ahead_of_honest_strangers` and `a_validator_that_an_honest_stranger_reaches_executes_no_false_blocks`. The model is `spec/handover/src/hearing.rs`.
`a_minority_cannot_keep_a_hearing_from_ending` passed before, and still does: only a quorum's signatures make a node wait.

**Cost.** A retired quorum's keys can now keep a returning validator out until it is given a digest, if under a third of its old committee is left to speak. It keeps its key. They could already shut its reads.
A node that starts alone accepts strangers after under a second, and not two.
