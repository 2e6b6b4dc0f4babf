# 920. Y13: an answer that went stale while it was written kept a roll call open for ever

**How it showed.** It was found by reading, beside [Y11](742-an-answer-with-the-old-node-key.md). A validator with a slow disk answered the roll call, and its member's `RotateNodeKey` was committed
before the answer was on the disk. Two others said `close`, and the fourth died. Transfers went on, but the epoch had not closed after ten simulated minutes.

**Cause.** A validator says `close` only once none of the answers that it forwards is missing from the log. It drops those that the ledger would skip, but only when the members change.
This answer joined them after the last such change, so it was never dropped.

**Fix.** It drops them when its grace ends, too. An answer that is written later still finds it either done, or waiting for another answer, whose commit is such a change.
Checking each answer as it is written would be wrong: a node that answers a summons may not yet have the roll call on its own ledger.

**Test.** `new_node_keys::an_answer_that_goes_stale_while_it_is_written_does_not_keep_the_epoch_open` fails without the fix.

**Cost.** A few lookups in each roll call. No format changes.
