# K208. A migrated copy of a home can sign twice (narrowed, and still open)

**Found by** a tester of the upgrade, and shown by a tester of the operator's tools.

**How it showed.** A copy of a home of the first release was migrated beside the original, each with a new cosigner. The bank was evicted in 7 s.

**Cause.** The key is whole in every copy, and nothing that both copies consult knows of the other.

**Fix.** `migrate` now refuses a `keys/` whose change time is after the last commit that its record knows of, as `cp`, `tar` or `rsync` leave it. `--moved` overrides that. **A snapshot of a whole disk, a copy over the same files, or a home that never ran still passes.** A first try used the record's creation time, which an overlay file system gave as zero. [1780](../1780-who-is-a-witness.md) says why no command can close that.

**Test.** `a_home_of_the_first_release_that_was_restored_from_a_backup_is_not_migrated`. `only_one_of_two_identical_homes_of_the_first_release_is_migrated` is expected to fail.

**Cost.** A home that was moved before its migration needs `--moved`.
