# D415. `backup` and `verify` pass a public volume that has rotted

**Found** by a tester of the fixes to the history. The second half of a volume was zeros in every archive, with no parity, as after a copy that was broken off.

**Cause.** They read only each volume's header and size.

**Fix.** `verify` now hashes every group of each volume that the node has left to the archives. `backup` hashes the last group, which finds a copy that was broken off.

**Still open** for `backup`, where rot before the last group passes until a running node's samples meet it. The same check there is a change of one argument, which we did not keep. Each backup would then download the whole public history from every archive.
At 30,000 entries a second of about 240 bytes, that history grows by 600 GB a day, so within weeks a nightly backup could never finish, and the bank would have none. The copy itself is sound either way.

**Tests.** In `safe_copies`, the test of two public archives, and `verify_finds_rot_in_the_middle_of_a_public_volume`. `a_public_volume_whose_middle_has_rotted_in_every_archive_gives_no_backup` is expected to fail.

**Cost.** For each such volume and each archive, `backup` reads one more group, and `verify` all of it.
