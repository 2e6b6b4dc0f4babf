# O5007. `verify` called a history of retired keys proved

**Found by.** A tester of the operator's tools.

**How it showed.** `verify --home` passed a backup and an archive that the keys of epoch 1 had forged, in a home of epoch 4.

**Cause.** It began from the digest that the operator last typed, and followed signatures forward with no trusting period.

**Fix.** It begins from the pinned checkpoint, refuses a rival to one that the home has heard since, and goes back by digests. The end of an old backup is held against the home's log. It still checks the older signatures, since clients need them, but they prove nothing.

**Cost.** An old backup needs `--digest` if the home has lost its `data/`.

**Test.** `foreign::an_old_backup_is_held_against_the_log_of_the_home_that_checks_it` and `a_copy_with_a_rival_to_a_checkpoint_that_the_home_has_only_heard_does_not_pass`.

**What was considered, and what is left.** The home's own head is no judge, since the home may have been restored from that very backup. Its log counts only as far as it leads to a trusted checkpoint.
