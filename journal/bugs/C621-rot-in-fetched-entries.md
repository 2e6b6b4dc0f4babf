# C621. Fetched entries that rot at every holder are not put together

**Found by** a tester of [K501](K501-rot-beyond-parity-at-every-holder.md)'s fix. It is a case that the fix leaves, and it breaks P2 and P24.

**How it showed.** On four real nodes, an entry rotted in other bytes at each, beyond its parity, and was mended. The next entry then rotted in the same way. Each of its bytes was left at three nodes, but all answered `HISTORY_MISSING`, in three runs of three. Without the first rot it was mended.

**Cause.** A repair keeps only the remains of blocks and commits. Fetched entries, and those that a repair has copied out of a damaged segment, are in fill segments, which have neither.

**Fix.** A repair keeps the damaged records of fill segments as remains too. Each holder cuts its copy to begin at the gap, and the log tree on both sides judges the combinations. [2572](../2572-two-more-ways-back-from-rot.md) has the design and its limits.

**Tests.** `a_repaired_entry_that_rots_on_every_disk_at_once_is_served_if_each_of_its_bytes_is_left_on_some` was marked, and passes unchanged. `fetched_entries_that_two_nodes_grouped_differently…` has records of four and of seven entries, several in a row, and a false copy. We also ran the tester's case once on four real nodes, and both entries came back.
