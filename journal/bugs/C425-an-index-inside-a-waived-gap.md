# C425. An index that ended among waived entries waited for ever

**Found** by a tester of the fixes to the history. The node was whole and reported no trouble, and served no statement.

**Cause.** An index confirms that it is of this log by its last entry or the next, and both were lost.

**Fix.** Once the node is whole without either, the index says so and is built again. To cross the gap from where it stands would keep rows that may be of a history that was given up.

**Tests.** `waived_statements::an_index_that_ends_among_waived_entries_is_built_again`.

**Cost.** What that index knew of the gap's first part is deleted, so a feed that only that part named is refused, as in D211.
