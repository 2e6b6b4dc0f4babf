# 647. U24: a leaver is released on the strength of rot that nobody has met

Open. It is what [the scrub](130-scrubbing.md) leaves of B25.

**How it shows.** A leaver has been released. The same entry then rots on the disks of all that stay, and nobody reads it. Their claims stand, and the leaver is still told that it is safe to switch off, though it has the last good copy.
A margin is shown on the same terms, and it is the same if the rot came before the claims, in a node's own archive.

**Cause.** A node learns of rot only by reading. The scrub takes a day for every 340 GB.

**Why it has no fix.** Until a sector is read, a node whose sector has rotted and one whose sector has not are in the same state, and so say the same. Reading everything again before each claim would not help in this test, where the rot follows the claim.
That reading [is now done](667-rot-from-before-a-departure.md), for rot that came earlier, but only of segments that no archive of the node holds. To read the archive too would have each leaver wait while every member fetched half a terabyte for each day of the log.

An entry is lost only if it rots at every honest member of the vouching quorum before any of them has read it.

**Test.** `no_leaver_is_released_while_it_alone_can_serve_an_entry`, which is expected to fail.
