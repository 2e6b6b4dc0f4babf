# S1001. An index that stayed behind served no busy account

**Found by** a tester of the new index, from reading ([2910](../2910-a-test-of-the-index-and-the-archive.md)). It was [V42](../517-an-index-that-stays-behind.md) again: the new index dropped that fix and its test, since it is faster than execution.
But a slow disk under the log keeps it behind too, and so does an overload of the machine.

**Cause.** Each call has the ledger prove the account or the feed as it stands, and gives the index 400 ms to come as far. The retry began again with a later proof.

**Fix.** The proof is held for the retries, and serves once the index has reached it (`account_index/held_proofs.rs`). A page is still no older than the caller's `min_position`, and each call still passes the read gate.
Unlike the first fix, it serves no proof that is over 30 s old or of an earlier epoch. So an index that has stopped gives `NOT_YET`, where the release gave an ever older statement.

**Tests.** `lagging_index.rs`, whose node hands each commit to its log 1.5 s late.
