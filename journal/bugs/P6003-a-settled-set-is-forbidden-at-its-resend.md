# P6003. A settled set is `FORBIDDEN` at its resend (open)

**Found by** a tester of the core, on 50ad08cc. It breaks P26 and P99.

**Harm.** Tier 2, and small. A request that has settled gets a final refusal. A service that sent such a set before the upgrade would meet the same, which was not run.

**Steps.**

1. Require credentials, and list one with the pay role for client 0.
2. Client 1 queues a payment. Client 0 settles it with a `SettleNet`, through a credential that reads all.
3. Submit the same bytes with the pay credential. They get `FORBIDDEN`, and so does `GetReceipt`.

**Control.** Let the set name client 0's own payment.

**Cause, by reading.** `submit_set` (node/src/runtime/dispatcher.rs) judges the set before anything looks for its sequence.

**Proposed fix, not built.** First answer a request whose very bytes have an entry.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
