# R505. `verify` passed a public volume whose header had rotted

**Found by** a tester of the fixes to payrolls and to `verify`.

**How it showed.** It exited 0, and the node could then prove none of those entries.

**Cause.** The fix of D415 held the groups against the header, and the header against nothing.

**Fix.** It also proves each volume's last entry in the node's own log.

**Test.** `verify_finds_rot_in_the_hash_with_which_a_public_volume_begins`.

**Cost.** A few more headers are read for each volume.
