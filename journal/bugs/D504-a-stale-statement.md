# D504. A statement was as stale as the index

**Found** by a tester of the core, who got one that was 24 s old from a node at the head.

**Cause.** The index had only to reach the read gate's floor, which is set when the node catches up. P90 held to the letter, since commits and pings went on, and the answer named its true position. But an index that was being built again could answer as of the node's start.

**Fix.** The last page of a statement waits for the index to reach where the ledger stood at the call. If that takes too long, the position is kept for the retries, as a feed's proof is. A floor that moved with the ledger would refuse every statement under a load that keeps the index behind. So an account that is asked for without a pause of five seconds is still answered as late as the index lags.

**Test.** `lagging_index::a_statement_lacks_nothing_from_before_it_was_first_asked_for_though_the_index_never_reaches_the_ledger`.

**Cost.** A statement makes one more call to the replica. Under load its last page is read twice, waits for the index, and may get `NOT_YET`.
