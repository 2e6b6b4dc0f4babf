# 820. T62: votes in a forged epoch proved a false commit under the true checkpoint

[260](260-a-rival-that-comes-first.md) said that votes which named their epoch's checkpoint would only save a key. They would also prevent this wrong answer.

**How it showed.** All four members left, and their successors missed the close. The retired keys certified another close that seated the same voting keys, and led the successors into it, as in T1.
Their commit certificate for a false ledger verified under the true checkpoint. So a client with the true digest would accept a false receipt.

**Cause.** A vote named its epoch by number. Only the chain of blocks led back to the checkpoint, and a client does not see that.

It took newcomers or rises of stake, and T1 against each of them at once. Those who are led away must make a quorum with the Byzantine members, and whoever signed the true close cannot be led away.

**Fix.** A vote signs the digest of the checkpoint that began its epoch. Every verifier has that already, so no certificate grows. Evidence of two votes gives the digest, and holds only if both were signed under it.

**What remains.** A key that has voted in a false history is still erased, as [T1](260-a-rival-that-comes-first.md) says, since its timeouts and proposals name no checkpoint. Neither of those proves a commit.

**Tests.** `votes_in_a_forged_epoch_prove_nothing_under_the_true_checkpoint`, in `rival_checkpoints/`, fails without the fix. The vectors have a certificate "signed by the same keys under another checkpoint", which every SDK must reject.
`two_votes_convict_only_under_the_one_checkpoint_that_both_signed` tries to frame a validator.

**Cost.** Every vote's signature has changed, so this is no rolling upgrade, and older receipts no longer verify. The format on disk is raised to 2, so that older files are refused, and not taken for damage. Evidence of two votes has 32 more bytes.
