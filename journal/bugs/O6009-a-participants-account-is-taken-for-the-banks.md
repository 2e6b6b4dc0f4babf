# O6009. `bank` takes a participant's account for the bank's own (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks the rule that the gateway opens an account in each currency.

**Harm.** Tier 3. The bank gets no account in that currency, and its operator is asked again and again to sign a request that fails.

**Steps.**

1. Run a bank with `bank run`, and let it sponsor a participant. Open a USD account as the gateway's client, and list it for that participant.
2. Add USD to `currencies`, and sign the paper that appears. The ledger refuses it with `account_listed`, and the same paper comes again.

**Control.** The client has no USD account beforehand.

**Cause, by reading.** `account` (cli/src/bank/enrolment.rs) takes the client's first open account in that currency, whoever it is for. The stake's account is chosen in the same way, which was not run.

**Proposed fix, not built.** Pass over accounts that the directory lists for a participant.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
