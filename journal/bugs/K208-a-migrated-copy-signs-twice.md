# K208. A migrated copy of a home can sign twice (narrowed, and still open)

**Found by** a tester of the upgrade, and shown by a tester of the operator's tools.

**How it showed.** A copy of a home of the first release was migrated beside the original, each with a new cosigner. The bank was evicted in 7 s.

**Cause.** The key is whole in every copy, and nothing that both copies consult knows of the other.

**Fix.** `migrate` now refuses a `keys/` whose change time is after the last commit that its record knows of, as `cp`, `tar` or `rsync` leave it. `--moved` overrides that. **A snapshot of a whole disk, a copy over only the files within `keys/`, or a home that never ran still passes.** A first try used the record's creation time, which an overlay file system gave as zero. [1780](../1780-who-is-a-witness.md) says why no command can close that.

**Test.** `a_home_of_the_first_release_that_was_restored_from_a_backup_is_not_migrated`. `only_one_of_two_identical_homes_of_the_first_release_is_migrated` is expected to fail.

`an_original_is_migrated_by_the_runbooks_command_and_its_copy_is_not` runs the command without `--moved`.

**Why the rest has no fix.** Take a home H of the first release, and its snapshot S.

1. The node stops when S is taken, and H is migrated. It must then vote, since every key is whole and the close that splits them needs a quorum.
2. The node runs on after S, and signs a vote that only a Byzantine peer receives. S is put back and migrated.

The command, the new cosigner and every honest peer see the same in both. So S votes in 2, and can contradict that vote. If S were a witness, it would likewise vouch for a record that lacks a vote. That is why nobody is one until the next close.
The marked test asks one of two runs with the same inputs to fail. A note outside the home would pass it on one machine, and would do nothing for a snapshot, so none was added.
Peers could choose between two copies that run at once, if each remembered one cosigner for each whole key. That needs a new message and a new file, fails with one Byzantine peer, and leaves 2. It was not built.

**Cost.** A home that was moved before its migration needs `--moved`.
