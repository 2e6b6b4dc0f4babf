# 820. T62: votes in a forged epoch prove a false commit under the true checkpoint (open)

[260](260-a-rival-that-comes-first.md) said that votes which named their epoch's checkpoint would only save a key. They would also prevent this wrong answer.

**How it showed.** All four members left, and their successors missed the close. The retired keys certified another close that seated the same voting keys, and led the successors into it, as in T1.
Their commit certificate for a false ledger verified under the true checkpoint. So a client with the true digest would accept a false receipt.

**Cause.** A vote names its epoch by number. Only the chain of blocks leads back to the checkpoint, and a client does not see that.

**When it can happen.** Those who are led away must make a quorum of the new committee with its Byzantine members. Whoever signed the true close cannot be led away, and the rest hold under a third of the old committee.
So it cannot happen if the stakes stay as they were. It takes newcomers or rises of stake, and T1 against each of them at once.

**Test.** `votes_in_a_forged_epoch_prove_nothing_under_the_true_checkpoint`, in `own_close.rs`, is expected to fail.
