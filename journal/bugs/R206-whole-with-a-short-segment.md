# R206. A node said `whole` though a closed segment had been cut short

**Found** by a tester of the operator's tools. `verify` then proved the log only around a gap.

**Cause.** A start took a segment for whole by its index's name.

**Fix.** After a start, the background lane checks that each closed segment on the disk reaches the end of its last record. The node is not whole until all have passed.

That left rot in a copy, which nothing had read yet. So after a start the scrub's thread now reads back every closed segment on the disk, and `--wait-until whole` waits for it.
The node's role, its readiness and `spare` do not, or each restart would count as a fault for hours. Rot that comes after that reading is left to the scrub: no check can speak for the time after it.

A later tester saw `whole` with a rotten page of the state. So the pages are read back too, and the wait lasts until each suspect has been seen to be sound. Peers are asked for a rotten one again and again.

That left the node's own archive, which was only listed. To read it after each start would download the whole history at every restart, though nobody may be waiting.
So the wait itself asks for it, by `read_back` in its call for the status, and the node then makes the pass that it makes for a leaver, over its pruned segments only. Any credential may ask, but the pass is made only once after a start.

**Tests.** `a_node_that_has_read_back_knows_of_rot_in_its_archive`, whose helper now asks as the wait does, `a_node_is_not_whole_until_it_has_replaced_what_rotted_in_its_archive`, `gaps::a_node_with_a_closed_segment_that_was_cut_short_never_takes_its_history_for_whole`, `a_node_reads_back_until_a_rotten_page_is_mended_and_keeps_asking_for_it`, and `a_node_that_has_read_back_its_disk_knows_of_the_rot_that_nothing_else_has_read`.

**Cost.** Three small reads for each segment, 256 segments at a time. With a terabyte on its disk, an idle node is `rebuilding` and not `ready` for about a minute after a start. It votes meanwhile. `--wait-until whole` then takes three and a half hours or more, and as long again for each terabyte that was pruned.
