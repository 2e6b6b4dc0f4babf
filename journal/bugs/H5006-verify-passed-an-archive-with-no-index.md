# H5006. `verify` passed an archive that could not be read

**Found by.** A tester of the history.

**How it showed.** An archive had lost one index. `verify` called its segment proved, and `audit` could not find it.

**Cause.** `verify` found segments by their own names, and every reader finds them by their indexes.

**Fix.** `verify` counts a segment only if it has its index, and so reports its positions as lacking.

**Cost.** None.

**Test.** `foreign::an_archive_that_ends_early_or_has_lost_an_index_does_not_pass`.

**What was considered, and what is left.** Calling every such segment a problem would fail on an upload that is under way, or that a crash cut short.
