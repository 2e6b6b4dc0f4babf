# N6002. A true pacs.009 is withheld although its money has settled (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks P75.

**Harm.** Tier 2. The payee has the money, and no UETR, document or pacs.002 for it.

**Steps.**

1. Start two banks. B sponsors a participant. A sends that participant a pacs.009 of 6,000.00 with `?rtgs=true`. It waits in the queue.
2. B lists another account for the participant. Or the governors give A a new BIC.
3. Pay A 2,000.00, and run `queue resolve`. A gets `ACSC`, and B's inbox has only `withheld`.

**Control.** Leave out step 2. A pacs.009 that is a hold is delivered either way.

**Cause, by reading.** `check_payment` (gateway/src/iso/desk.rs) checks the agents at `payment.placed.position`. For a queued payment that is where it settled.

**Proposed fix, not built.** Check them at the position where it was queued.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
