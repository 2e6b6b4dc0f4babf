# D415. `backup` and `verify` pass a public volume that has rotted

**Found** by a tester of the fixes to the history. The second half of a volume was zeros in every archive, with no parity, as after a copy that was broken off.

**Cause.** They read only each volume's header and size.

**Fix.** Both now hash every group of each volume that the node has left to the archives.

At first `backup` hashed only the last group, since at 30,000 entries a second the public history grows by 600 GB a day, and a nightly backup would soon never finish. It now makes that quick check, completes its copy, and reads the rest afterwards.
So a run that is cut short there leaves a copy that can be restored, and only a run that has read everything exits 0.

**Tests.** In `safe_copies`, the test of two public archives, `verify_finds_rot_in_the_middle_of_a_public_volume` and `a_public_volume_whose_middle_has_rotted_in_every_archive_gives_no_backup`.

**Cost.** Each backup of a node that relies on public archives downloads all that it relies on, from each of them. That is a heavy cost for a long history. `--allow-gaps` avoids it, and all the other checks of completeness with it.
