# D415. `backup` and `verify` pass a public volume that has rotted

**Found** by a tester of the fixes to the history. The second half of a volume was zeros in every archive, with no parity, as after a copy that was broken off.

**Cause.** They read only each volume's header and size.

**Fix.** They now also hash its last group of entries against the header, which finds such a copy.

**Still open.** Rot before the last group still passes, until a running node's samples meet it. To find it, each backup would have to download the whole public history from two archives. That wants a check of its own, which has not been built.

**Tests.** The test of two public archives in `safe_copies`. `a_public_volume_whose_middle_has_rotted_in_every_archive_gives_no_backup` is expected to fail.

**Cost.** One more read, of one group, from each archive for each volume that the node has left to them.
