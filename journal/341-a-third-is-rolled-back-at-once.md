# 341. T9: a third of the stake that is rolled back at once stays silent (open)

**How it shows.** Two of four honest validators are restored from snapshots, keys and all. Each meets its own later signature, and waits for the others to certify a later view. They cannot, and
nothing commits until a [disaster recovery](../docs/operate/disaster.md).
So it is if one is restored while another is down, until that one returns: `so_does_a_bare_quorum_in_which_one_validator_was_rolled_back`.

**Cause.** [139](139-c4-a-restored-machine.md) silences a validator that knows that it has forgotten what it signed.

**What was tried.** Signing again on the word of the rest. It is kept as the planted bug `a_third_that_was_rolled_back_takes_the_word_of_the_rest`, since it undoes a receipt.

**Why no rule is safe.** A and B are rolled back. In one world C is honest, and nothing was committed that D lacks. In another, A, B and C gave a receipt while D was cut off, and C denies it.
A, B and D have the same disks and get the same messages in both, however long they wait and although every seat answers. So a rule that goes on in the first world loses a receipt in the second, to one Byzantine validator of four.
In general the reports must come from so much intact stake that every quorum has an honest member among them, and that is a quorum. (Rounding leaves a sliver in a few committees, such as two of six equal seats, where the rest would do. No rule was built for it.) A halt can be ended, and a lost receipt cannot be
restored, so the choice is left to the members, who approve a recovery. Keep the snapshots of a third of the stake out of one failure domain.

**Tests.** The two worlds are `a_third_of_the_stake_that_is_rolled_back_at_once_commits_again`, which is expected to fail, and
`validators_that_know_that_they_were_rolled_back_do_not_undo_a_receipt_however_many_they_are`.
