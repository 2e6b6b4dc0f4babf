# 286. V7: a forged receipt was verified while the only node had not caught up

A sibling of G5.

**How it showed.** A payee's own honest node was cut off before a close. A receipt that the retired keys had forged was printed as verified.
No endpoint lied.

**Cause.** `receipt verify` needed some node to answer for its checkpoints, but took one that itself said that it had not caught up.

**Fix.** `Client::refresh` says whether any node has caught up. If none has, the entry is looked up in a node's log, as for an epoch that is known to have
closed. So a true receipt still verifies during an outage. The SDKs' own calls take receipts only from endpoints.

**Test.** `a_receipt_is_not_verified_by_its_signatures_alone_while_no_node_has_caught_up`.

**Cost.** One more call in that case. A true receipt that is newer than every node's log is not verified until one catches up.
