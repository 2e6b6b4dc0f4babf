# N6009. A stale directory debits the sponsor, past the participant's cap (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks P10.

**Harm.** Tier 2, and a race of one second. The wrong account pays, and the payee is told that the sponsor sent the payment.

**Steps.**

1. Start two banks. A sponsors a participant, whose listed account has 500.00. Open a second account with 500.00, and cap it at 100.00.
2. Read `/v1/directory` at A's gateway, so that its copy is fresh. At once list the second account, with `member set-participant-accounts`.
3. Read a balance at the gateway until it shows that listing's position. At once send the participant's pacs.008 of 200.00.
4. It gets `ACSP`, and is held from the old account, which is now A's. If it does not, list the old account again and repeat, up to five times.

**Control.** Wait 1.5 s before the pacs.008.

**Cause, by reading.** `settlement_account` (gateway/src/iso/sending.rs) uses `consult`, whose copy may be a second old. Only the payee's `account_at` first demands `directory_through(seen)`.

**Proposed fix, not built.** Demand the same for the payer.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
