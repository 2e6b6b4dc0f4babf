# R206. A node said `whole` though a closed segment had been cut short

**Found** by a tester of the operator's tools. `verify` then proved the log only around a gap.

**Cause.** A start took a segment for whole by its index's name.

**Fix.** After a start, the background lane checks that each closed segment on the disk reaches the end of its last record. The node is not whole until all have passed. Rot is still found only by the scrub, a read or `verify`.

**Tests.** `gaps::a_node_with_a_closed_segment_that_was_cut_short_never_takes_its_history_for_whole`.

**Cost.** Three small reads for each segment, 256 segments at a time. With a terabyte on its disk, an idle node is `rebuilding` and not `ready` for about a minute after a start. It votes meanwhile.
