# 411. U14: a node that knew the view, and not the commits, served stale reads

Found by attacking the fix for [U5](400-u5-a-clock-behind-the-log.md).

**How it showed.** In the simulator, a node was cut off for a minute. It then got a second of old messages, the answers to its pings, and the QC of each view's first block. It told a new client
55 times that a transfer had no entry which had been saved for a minute.

**Cause.** A quorum that answers from no later view vouches for what the node knows to be committed only if the node has learned its view together with the commits. The QC of a view's first block
commits nothing, and nor may a TC's. So the view was new, the known position was old, and the ledger had reached it.

**Fix.** For the gate, a node's view counts as at most one past that of its highest commit certificate.

**Tests.** `a_node_that_learns_the_view_and_not_the_commits_does_not_deny_a_saved_transfer`. `a_minority_that_ignores_pings_shuts_no_gate` guards the other side, for validators and an observer.

**Cost.** After two or more views without a commit, newer answers to pings count only from the next commit on. No format changes.

Since the gate can lapse in two places, the planted bug `a_node_that_is_cut_off_goes_on_answering` had come to break only one of them. It now breaks both.
