# H5014. Entries that an archive had could not be brought back

**Found by.** A tester of the history.

**How it showed.** After a disaster, a lost member's archive had all that the survivor lacked. The survivor took none of it.

**Cause.** A segment was taken only if it ended exactly where a gap did, and a state sync ends anywhere.

**Fix.** A segment that reaches beyond a gap is held against the root at the gap's end, and its entries up to there are copied to the disk. The earlier segments then end where the gap does. The runbook gives the step.

**Cost.** That one segment's entries are in memory meanwhile.

**Test.** `foreign::a_gap_that_ends_inside_a_segment_of_the_archive_is_filled_from_it_but_not_from_a_rivals`.

**What was considered, and what is left.** Taking the whole segment back would have brought along entries beyond the gap that nothing vouches for. Entries before a part that is truly lost are still not taken.
