# L403. A home that was restored from a snapshot showed payments to a revoked credential

**Found by** the author of the fix for N301, as a lead.

**How it showed.** A node refused a token, was restored whole from an earlier copy, and gave that token a receipt before it had caught up. A node that had lost its quorum also gave a final refusal to a token that the ledger may have listed since.

**Cause.** `roster.json` went back with the home, and receipts and the log pass no read gate.

**Fix.** After a start, a node answers `CATCHING_UP` to any call that could show a payment, until it has caught up and read the credentials again. Its health waits for the same.
Its status, its checkpoints and the directory do not wait, since its operator needs them meanwhile. Another bank's line of the config waits for those too: a test had seen a revoked one get a status now and then. An unknown signed token is told to retry whenever the node is not caught up.

**What is left cannot be fixed without breaking P36.** A node must serve its receipts with no quorum, and the runbook for a disaster depends on that. So the wait also ends once the node has learnt nothing for five seconds.
Take two nodes that reach no peer, one restarted and one restored from a snapshot of that very moment. Their disks and their inputs are the same, and P36 has the first answer a call that P52 has the second refuse. The same holds for a node that is cut off.

**Tests.** `restored_access::a_home_that_is_restored_from_a_snapshot_shows_a_revoked_token_no_payment` and `a_node_that_has_lost_its_quorum_gives_an_unknown_token_no_final_refusal`.
`a_restored_home_that_reaches_no_peer_shows_a_revoked_token_no_payment` is expected to fail.

**Cost.** One atomic load for each call. A starting node serves up to 0.1 s later, or five seconds later with no quorum.
