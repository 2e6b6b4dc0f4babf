# H5007. An archive forged entries through an index

**Found by.** A tester of the history.

**How it showed.** The archive gave a true segment with a false log tree in its index, and then a false segment that led to that tree.

**Cause.** A segment with no manifest had its entries checked and not its index, and the next was judged by that index.

**Fix.** The index is made again from the entries, and must be the same bytes. The root above a gap counts only if it comes from a proved segment, or leads to the head.

**Cost.** A segment that was taken back is downloaded once more for the next wait for `whole`, since the archive could have changed it between two readings.

**Test.** `foreign::an_archive_cannot_lead_a_node_to_false_entries_by_the_index_of_a_true_segment`.
