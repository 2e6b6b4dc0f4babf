# C621. Fetched entries that rot at every holder are not put together (open)

**Found by** a tester of [K501](K501-rot-beyond-parity-at-every-holder.md)'s fix. It is a case that the fix leaves, and it breaks P2 and P24.

**How it showed.** On four real nodes, an entry rotted in other bytes at each, beyond its parity, and was mended. The next entry then rotted in the same way. Each of its bytes was left at three nodes, but all answered `HISTORY_MISSING`, in three runs of three. Without the first rot it was mended.

**Cause.** A repair keeps only the remains of blocks and commits. Fetched entries, and those that a repair has copied out of a damaged segment, are in fill segments, which have neither.

**Why it is open.** No fix has been tried. Nodes group fetched entries differently, so their damaged records cannot be compared byte by byte as blocks are, and no commit is there to judge the result. A fix must align the copies first, and check them against the log tree on both sides of the gap.

**Test.** `a_repaired_entry_that_rots_on_every_disk_at_once_is_served_if_each_of_its_bytes_is_left_on_some` is expected to fail.
