# 179. D6: a node keeps and serves a genesis with a peer's false signatures

**How it showed.** A peer filled the signatures of genesis with 4 MiB. A backfilling node stored that, and served it in answers too long for a link.

**Cause.** A checkpoint's digest does not cover its signatures, and backfill checked none for epoch 0.

**Fix.** Backfill refuses a genesis that is not unsigned, and bans its sender.

**Test.** `a_node_that_fills_in_its_history_keeps_no_signatures_that_a_peer_has_put_on_genesis`.

**Cost.** None.
