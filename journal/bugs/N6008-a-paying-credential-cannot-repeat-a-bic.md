# N6008. A credential that only pays cannot repeat a payment to a BIC (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks the guide to paying, by which a host keeps to the first account.

**Harm.** Tier 3. The rerun exits 4 every time, so such a payroll can never be resumed.

**Steps.**

1. Require credentials. From a host whose credential has the pay role, pay another bank's BIC under an idempotency key. Do the same with a batch of 1,100 rows.
2. That bank lists another settlement account.
3. Run both commands again on the same host. Each exits 4, and says to run it again.

**Control.** Use a credential that reads all.

**Cause, by reading.** `Lookup::account` (cli/src/payee.rs) reads the first account and its owner, which this credential may not do.

**Proposed fix, not built.** Keep the BIC with the stored request, as for [N6003](N6003-a-key-that-paid-another-bank-exits-0.md). Then no read is needed.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
