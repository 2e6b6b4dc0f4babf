# D414. An index that had failed for a moment said that the node keeps no statements

**Found** by a tester who recorded answers under read errors. The answer was 404, though the index tried again two seconds later.

**Cause.** No index and a failed one gave the same answer.

**Fix.** An index that will try again answers `NOT_YET`.

**Tests.** `damaged_index::an_index_that_fails_for_a_while_says_so_and_comes_back`.

**Cost.** None.
