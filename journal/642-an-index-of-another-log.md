# 642. U19: the index of a log that was given up was served

**How it showed.** A node had the `statements/` of another, longer log. So it has if `data/` is replaced by hand after a disaster that gave up the end of the log.
It gave a statement with no lines for an account that had been paid, as of a position that its log had not reached.

**Cause.** The index was served as soon as it was opened, and compared with the log only when the log had grown beyond it. Only a renewal of trust that sets the data aside deletes the folder.

**Fix.** The index is served only once the log tree, through its last entry or the one after, is seen to be the node's own. Otherwise it is built again.

**Test.** `an_index_of_a_longer_log_is_not_served_and_is_built_again`.

**Cost.** One read of the log at each start. While the log is shorter than the index, the node says to retry.
