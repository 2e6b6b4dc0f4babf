# S450. After an export, keys and payrolls pay again

**Found by** a tester of idempotency keys.

**How it showed.** A payroll that a disaster had cut short paid its paid rows again in the new network.

**Cause.** An export has balances and no tags, and the manual said to begin a new outbox.

**Fix.** Only in part. All three outboxes doubt a key that they have for another network, and the manual says to keep the outbox.

**Test.** `test_a_key_that_the_outbox_has_for_another_network_is_in_doubt`, in `sdk/faults`.

**Cost.** Each new key lists the outbox's top folder. Unrelated networks that have the same keys need separate outboxes.

**What is left.** A new folder, as in the tester's script, still pays again. `a_key_of_the_old_network_does_not_pay_again_from_a_new_outbox` is marked. The full fix has not been tried: the export and genesis must carry the tree of tags and its salt, and a repeat needs an outcome that names no sequence.
