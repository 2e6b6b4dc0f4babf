# D411. A gap that reached the end of the log took every earlier receipt

**Found** by a tester of the operator's tools. They came back with the next entry.

**Cause.** A proof across a gap takes the peaks of the tree from the segment after it. The catalog did not list a segment that had no entries yet.

**Fix.** It remembers that segment for its peaks.

**Tests.** `gaps::a_gap_that_reaches_the_end_of_the_log_takes_no_earlier_proof`.

**Cost.** One comparison and one assignment for each batch that is logged.
