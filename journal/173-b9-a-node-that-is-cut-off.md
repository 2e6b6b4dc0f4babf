# 173. B9: a node that is cut off denies saved transfers for as long as that lasts

**How it showed.** A minute into a partition, a node told a new client that a saved transfer had no entry.

**Cause.** Once a node had caught up after its start, nothing made it doubt its ledger again.

**Fix.** The [read gate](169-a4-one-read-gate.md) shuts after five turns without a commit, and opens with a new floor after the next. Turns count with their back-off, or no sequence could be read on a slow network.

Within those turns an answer is as of the last commit, and says so. To rule that out, every read would have to wait for a quorum, and a client could not even read its sequence just after the quorum was lost.

**Tests.** `a_node_that_has_long_been_cut_off_does_not_deny_a_saved_transfer`, and `a_long_silence_shuts_it_until_the_next_commit`.

**Cost.** From about five seconds after the quorum is lost, no node serves balances, sequences or statements. Receipts, entries, checkpoints and `status` go on.
