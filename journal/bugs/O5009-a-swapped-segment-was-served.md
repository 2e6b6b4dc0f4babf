# O5009. A swapped segment was restored and served

**Found by.** A tester of the operator's tools.

**How it showed.** One old segment of a backup was replaced by a rival's, and the list was written again. `restore` and `whole` passed.

**Cause.** Both compared the segments' ranges and checksums, and not their roots.

**Fix.** `restore` refuses segments that disagree where they meet. A node that is given such a folder by hand sets the segment aside, also if it is pruned, and before it vouches for a leaver ([3420](../3420-history-counts-only-if-it-leads-to-the-head.md)).

**Cost.** None for `restore`, which hashed each segment already.

**Test.** `foreign::a_segment_that_was_swapped_for_a_rivals_is_not_restored_and_a_node_replaces_it`, `a_pruned_segment_of_a_rival_is_found_before_the_node_is_whole` and `a_node_does_not_vouch_for_a_leaver_until_it_has_met_a_swapped_segment`.

**What was considered, and what is left.** A leaver's pass first waited for the descent from the head. That does not outlive a restart, which an existing test showed, so the pass proves each segment by itself.
