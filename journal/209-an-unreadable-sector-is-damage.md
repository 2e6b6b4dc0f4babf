# 209. D8: one unreadable sector stopped a node again and again

Also B13.

**How it showed.** With `EIO` in a page of the state, an index or a journal of hashes, a node exited at every start. In an old segment, any client's read stopped it.

**Cause.** Every error of the disk was fatal, though the same sector with wrong bytes was mended.

**Fix.** In the data folder, a sector that gives `EIO` three times reads as wrong bytes (`disk/bad_sectors.rs`), so the checksums find it and the usual repairs follow.
No other error does, or a want of descriptors would make a node drop its state. It is still fatal in `keys/` and in the newest segment, which has blocks that the node
voted for. It is also fatal in a file of history of which nothing can be read, and beyond 64 sectors of history in one run, since a disk that has failed altogether may come back whole.

**Test.** `a_journal_or_an_index_that_cannot_be_read_costs_only_time`, and `only_a_few_sectors_of_old_history_and_any_of_the_state_count_as_damage`.

**Cost.** An `EIO` that would have passed after more than three reads now costs a repair.
