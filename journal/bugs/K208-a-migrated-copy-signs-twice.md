# K208. A migrated copy of a home can sign twice (narrowed, and still open)

**Found by** a tester of the upgrade, and shown by a tester of the operator's tools.

**How it showed.** A copy of a home of the first release was migrated beside the original, each with a new cosigner. The bank was evicted in 7 s.

**Cause.** The key is whole in every copy, and nothing that both copies consult knows of the other.

**Fix.** `migrate` now refuses a record whose file was created after the last entry that it knows of, as `cp`, `tar` or `rsync` leave it. `--moved` overrides that. **A snapshot of a whole disk, a copy over the same file, a log with no entry, or a file system with no creation times still passes.** [1780](../1780-who-is-a-witness.md) says why no command can close that.

**Test.** `a_home_of_the_first_release_that_was_restored_from_a_backup_is_not_migrated`. `only_one_of_two_identical_homes_of_the_first_release_is_migrated` is expected to fail.

**Cost.** A home that was moved before its migration needs `--moved`.
