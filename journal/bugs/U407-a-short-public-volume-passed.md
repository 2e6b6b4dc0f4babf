# U407. `backup` and `verify` passed a public volume of 0 bytes

**Found** by a tester of the operator's tools.

**Cause.** They took a volume's name in the listing for the volume.

**Fix.** They hold each needed volume's size against its header.

**Test.** The test of public archives in `safe_copies` now cuts a volume to nothing, and by one byte.

**Cost.** One read of 12 KiB from each archive for each volume that the node has left to them.
