# 214. L2: a leader's padded blocks could never be read again once they were pruned

**How it showed.** 32 blocks each had one transfer and 2 MiB of requests that were skipped. To prove any of those entries took 130 reads of the archive, and longer than a call may last.

**Cause.** A commit refers to its block for the requests, and the lowest five levels of a proof are recomputed from entries.

**Fix.** When a block's requests come to over 64 KiB more than twice those that got entries, its commit holds the entries whole, as a replayed commit does. A proof
then reads no such block.

**Test.** `entries_of_blocks_that_a_leader_has_padded_are_served_from_the_archive`.

**Cost.** The entries of such a block are written twice, which adds under half of its size. The format is the same.
