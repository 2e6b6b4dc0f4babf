# C5001. A linearizable read missed a payment that had its receipt (fixed)

**Found by** a tester of the core, on 0.4.0. It broke P21.

**How it showed.** The machines of two validators of four froze, and each bank started a copy of its node. A payment got its receipt while the fourth node was cut off. The frozen machines woke, and a linearizable read at the fourth gave the old balance.

**Cause.** A seat answered the question of the read index from memory. The answer to a starting node's challenge already waited for a check at the cosigner, for just this reason, and the read index was built later without it. The reader counted its own seat unchecked too.

**Fix.** Both kinds of question now wait in one part, `record_checks.rs`, and one check serves all that came before it. The reader asks its own seat in the same way.

**What else was weighed.** Keeping only a peer's latest question, and letting its answer count for the earlier rounds, needs no queue. But a reader of 0.4.0 counts an answer only for its own round, so its reads would time out during an upgrade. So up to 64 questions of each peer wait.

**Cost.** A linearizable read takes one more round trip to a cosigner, with no sync. A seat whose cosigner is down no longer counts for it, as it does not for a vote. Other reads and payments are as before.

**Tests.** `resumed_snapshots_do_not_help_a_linearizable_read_to_miss_a_receipt` and `a_resumed_snapshot_gives_no_read_index_that_misses_a_receipt`. Without the fix both gave a read index of 1 to a client that held the receipt of 2. The simulator had never asked for a read index.
