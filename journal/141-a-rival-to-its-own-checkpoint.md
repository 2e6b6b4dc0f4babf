# 141. J6: a validator followed a rival to the checkpoint that it had signed

**How it showed.** A validator signed a checkpoint and lost power before it had a quorum of shares. On its return a forged one came first. It entered the false epoch, and erased its key.

**Cause.** Its own checkpoint was used only if the certified one was equal to it. Any other went to the light client.

**Fix.** Every certified checkpoint goes through `take_checkpoint`. If the signing record or the ledger has a close for the epoch, no other is taken.
The record alone is enough, so this holds after the loss of `data/`.

A checkpoint that was only heard now retires a key, and erasure waits until the ledger has reached that checkpoint, or a minute has passed with no rival.
([263](263-one-message-erased-a-key.md) has since replaced both conditions.)
A digest that seats a retired key gives it back. What remains: a validator that missed the close, and catches up with a forged history before it hears one
honest peer, loses its key and needs a rekeying. Keeping keys for a whole trusting period would close that, but would leave them to be stolen.

**Test.** `a_validator_that_signed_a_checkpoint_does_not_follow_its_rival`;
`a_checkpoint_that_was_only_heard_erases_no_key_until_a_rival_has_had_time_to_show_up`; `a_key_that_a_forged_checkpoint_has_retired_signs_nothing_and_is_given_back_by_a_digest`.
The simulator's audit now lets a key that is marked as retired stay on disk until its holder votes.

**Cost.** A node that missed a close holds its old key for up to a minute longer, and for as long as it is in doubt. The keyring's layout changed.
