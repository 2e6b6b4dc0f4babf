# 492. W22: a voting key from a backup outlived the checkpoint that retired it

**How it showed.** A fresh seed of the simulator, 1798915700191160 of the family `settlement`, broke the signing rules: in epoch 8 a validator still held its key of epoch 1. Its keys had been restored from a backup.

**Cause.** At the start the keyring went straight to the latest checkpoint, and took that for the one that retired the key. Since [T1's fix](260-a-rival-that-comes-first.md) a key waits until that checkpoint is
beyond doubt, and this one had only been heard. The key signed nothing, but stayed on the disk for up to a trusting period, although the node had itself signed the close that retired it.

**Fix.** At the start each key is retired by the first checkpoint that leaves it out, of the pinned one and those heard since. A node that has met a conflict does as before.

**Test.** `rival_checkpoints::erasure::a_key_from_a_backup_is_erased_if_the_checkpoint_that_retired_it_is_pinned`, and that seed.

**Cost.** None.
