# N6003. A key that paid another bank exits 0 for the sponsor's BIC (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks P136.

**Harm.** Tier 1. The command reports success for a payee that it has not paid. It is the mistake of [G5003](G5003-another-payees-order-gets-200.md), in the command.

**Steps.**

1. Start two banks. B sponsors a participant, and lists an account for it.
2. Run `transfer --from 0 --amount 100.00 --idempotency-key k`, with the participant's BIC as `--to`. The number of any other account of B's does as well.
3. Run the same with B's own BIC as `--to`. It exits 0 with the first receipt, and B's settlement account gets nothing.

**Control.** In step 3, name B's settlement account by its number. The key is then refused.

**Cause, by reading.** `Lookup::account` (cli/src/payee.rs) puts the first run's account in the BIC's place if `may_have_reached` holds, and that is true of every account of the member.

**Proposed fix, not built.** Keep the BIC with the stored request, and take the first account only for that same BIC.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
