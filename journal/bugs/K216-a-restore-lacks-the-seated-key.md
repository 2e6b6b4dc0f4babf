# K216. A restore from before the last roll call halts a bare quorum (open)

**Found by** a review of the cosigner (journal 1085). With one of four dead, nothing commits for the minute that the test waits. A backup from the same epoch does no harm.

**Cause.** Each roll call makes a new key, and the backup lacks the node's half of it. A rekeying close would mend that, but needs a quorum.

**Test.** `a_bare_quorum_commits_after_a_restore_from_before_the_last_roll_call`, which is expected to fail.

**The attempt, which was undone.** The node derived its half from the pairing's secret and a random salt. The cosigner kept the salt in the unused part of its own seed, so no file changed and both were erased together.
A restored node asked for the salt on reaching an epoch whose key it lacked. The marked test passed.

But `a_home_whose_keys_have_retired_signs_nothing_even_with_its_cosigner` failed, and that is P60. A cosigner signs whatever its node asks. So old backups of a third of the stake, with a way to their cosigners, could have forked the log at once.

**No fix can keep both.** The restored node has an old home, a link to the cosigner, and what peers tell it. So has a thief of that home while the node is down. The quorum needs the restored node's signature, and whatever gives it that gives it to the thief.
To make the next few halves in advance would only keep a stolen home dangerous for as many epochs. A secret that the operator keeps apart could tell the two apart, but P61 allows no step by a person.
We kept the halt, which ends when the dead validator returns, and loses nothing.

The same review's other cases are [N411](N411-the-only-holder-of-a-checkpoint-is-restored.md) and [N412](N412-a-cut-off-node-keeps-its-cosigner.md).
