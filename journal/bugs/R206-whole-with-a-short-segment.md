# R206. A node said `whole` though a closed segment had been cut short

**Found** by a tester of the operator's tools. `verify` then proved the log only around a gap.

**Cause.** A start took a segment for whole by its index's name.

**Fix.** After a start, the background lane checks that each closed segment on the disk reaches the end of its last record. The node is not whole until all have passed.

That left rot in a copy, which nothing had read yet. So after a start the scrub's thread now reads back every closed segment on the disk, and `--wait-until whole` waits for it.
The node's role, its readiness and `spare` do not, or each restart would count as a fault for hours. Rot that comes after that reading, or in the archive, is left to the scrub: no check can speak for the time after it.

**Tests.** `gaps::a_node_with_a_closed_segment_that_was_cut_short_never_takes_its_history_for_whole`, and `a_node_that_has_read_back_its_disk_knows_of_the_rot_that_nothing_else_has_read`.

**Cost.** Three small reads for each segment, 256 segments at a time. With a terabyte on its disk, an idle node is `rebuilding` and not `ready` for about a minute after a start. It votes meanwhile. `--wait-until whole` then takes three and a half hours or more.
