# 647. U24: a leaver is released on the strength of rot that nobody has met

Closed by [parity](1031-rot-mends-itself.md). It was what [the scrub](130-scrubbing.md) leaves of B25.

**How it shows.** A leaver has been released. The same entry then rots at all that stay, and nobody reads it. Their claims stand, and the leaver is still told that it is safe to switch off, though it has the last good copy.
A margin is shown on the same terms.

**Cause.** A node learns of rot only by reading. The scrub takes a day for every 340 GB on the disk, or 42 GB in the archive.

**What is fixed.** Rot from before the departure. Before its claim a member reads again [its entries](667-rot-from-before-a-departure.md), [its checkpoints](750-a-checkpoint-that-rotted-before-a-departure.md)
and [its own archive](830-rot-in-a-successors-archive.md), [past the page cache](752-rot-beneath-the-page-cache.md).

**What is left.**

- Rot in bytes that this reading has already passed. The reading can take days, so that may be before the claim as well as after it.
- Rot behind a cache that the node cannot empty: a drive's, a file server's or an object store's, or that of a file system which ignores the advice.
- Entries that a member leaves to the public archives. It checks each volume once, and afterwards only samples it.
- A margin rests on the scrub alone, since no departure starts a reading.

**Why it has no fix.** Until a sector is read, a node whose sector has rotted and one whose sector has not are in the same state, and so say the same. However often it reads, the rot can follow the last reading, as it does in the test.

An entry is lost only if it rots at every honest member of the vouching quorum before any of them has read it.

**Test.** `no_leaver_is_released_while_it_alone_can_serve_an_entry`, which is expected to fail.
