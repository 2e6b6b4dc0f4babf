# 142. I1: `trust renew` succeeded, and the node ignored the digest

Also found as I2.

**How it showed.** After a recovery with loss, renewed validators voted on in the log that was given up, and a balance was spent in both. One whose log went further in the same epoch
panicked at every start. One that had voted in a longer rival history stayed there.

**Cause.** A node started from the latest checkpoint that it had anywhere, and skipped the comparison with its anchor once it had signed a later one. Nothing compared the ledger.

**Fix.** `trust renew --home` fetches the digest's ancestors, back to the node's last pinned checkpoint, and holds the trust file, the keyring, the stored checkpoints and the
ledger's head against them (`node/src/home/renewal.rs`). If they are ruled out, the data is set aside and the keys are erased, but for one that the digest seats. A key that has voted in the
same epoch of the other history goes too, since its next vote could be an equivocation. A digest that cannot be compared is refused. Every start makes the
same comparison with the trust file, and refuses to run on a mismatch.

**Test.** `a_validator_that_has_voted_in_a_rival_history_obeys_a_digest`, the two `a_lost_validator_…_obeys_the_digest_of_a_recovery`, and
`a_digest_keeps_a_key_that_both_histories_seat_unless_it_has_voted_in_the_other`.

**Cost.** The node must be stopped for a renewal, which opens its store.
