# D211. After a waiver, a lost index of statements is never built again

**Found** by a tester of other testers' leads. The node said `ready`, with no trouble.

**Cause.** The index executes the log from genesis.

**Fix.** At a waived entry that a whole node lacks, the index adopts the node's state, which it reads from `data/` and checks against its root. It works out the rows after the gap from the entries' movements, without executing them.
A first look had judged this impossible, in the belief that a statement is proved from its client's feed. It is proved from the account's count of postings, which also shows exactly which accounts the gap named.
Each of those gets a row in the gap, so a statement that reaches it is refused, as an index that had kept the true row would refuse it. That holds for a search by reference too.

**What cannot be rebuilt.** A feed is a chain of hashes, and the state has only its latest value. The items in the gap are lost, so no page up to the adopted state can be proved, and a reader could not get past it. Such a feed is refused. Other clients' feeds are whole.
This stays open, and `a_feed_that_waived_entries_name_is_served_from_after_them_by_an_index_that_was_built_again` is expected to fail.

**Tests.** `waived_statements`. Its first test used to wait for the `TROUBLE` that stood in for this fix. It now holds the rebuilt lines against those of the original index.

**Cost.** Once: a reading of the state, two of the log after the gap, and about 100 bytes of memory for each account that has moved since the gap began. A page of a feed or a search by reference makes one more look-up.

**Closed** by [2741](../2741-reading-follows-its-answer.md#a-feed-after-a-waiver). The node proves a feed again from the first item that comes with a block, and the SDK reads the stretch before that from the log.
