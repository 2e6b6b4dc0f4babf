# G1102. After a restore, an order could be paid although its look-up had said 404 (fixed)

**Found by** [a tester of the gateway](../3280-checking-the-gateways-promises.md), who compared P160 with release 0.3.0's. No release had it.

**How it showed.** One gateway answered 202. PostgreSQL then went back to before that order, and a sibling's look-up said 404. The first gateway signed the order again, and it was paid. A caller that had meanwhile paid under a new key had paid twice.
After such a restore, a repeat also got 202 with no row in the store, so the order did not outlive its gateway.

**Cause.** A gateway remembered that it had written the order's row, and took that for the row. The model of the gateway had no store that goes back.

**Fix.**

- Before it signs an order that no call waits for, a gateway reads its row. It does so after it has taken the sequence, so a look-up that follows the loss stops the request.
- A repeat reads the row before it answers 202, and writes it again if it has gone.
- The write that puts a new request in a row no longer makes a row that is not there.

While the database is down, an order that has lost its sequence therefore waits for the database or for its caller's repeat. A folder cannot go back under a running gateway, and has no such read.

**Tests.** `a_404_holds_after_a_restore_under_a_permanent_tag`, `a_404_holds_after_a_restore_with_key_files` and `a_repeat_gets_202_only_if_the_store_still_has_its_order`.
The model has each of the three as a planted flaw. The third has no test of real processes.
