# 644. U21: an index that failed for a moment stayed down, and the status hid it

**How it showed.** The index could not open its store for a few seconds. It never tried again, and `status` and the metrics looked like those of a node that keeps no statements.
A full disk ended it in the same way, and damage that a query met after one rebuild was ignored.

**Cause.** Every failure but the first two damages of a run was final, and was only logged.

**Fix.** The index tries again after a pause, which doubles from two seconds to ten minutes, and every second damage leads to a rebuild. Only wrong or unreadable genesis files, or a panic in a debug build, are final.
Meanwhile `epochal status` shows why, and `epochal_statements_lag_entries` counts the whole log. `/ready` does not change, since the node still serves everything else.

**Test.** `an_index_that_fails_for_a_while_says_so_and_comes_back`, in which a held lock is the failure.

**Cost.** An index that can never agree with the log is built again and again, with up to twenty minutes of pause in between.
