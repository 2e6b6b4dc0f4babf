# O6008. A busy bank cannot add a currency, and that blocks its other changes (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks the guide to deploying.

**Harm.** Tier 3. No order is harmed. But the log says nothing, and a replaced credential waits too.

**Steps.**

1. Run a bank with `bank run`, and keep 48 connections paying through its gateway.
2. Add a currency to `currencies` in bank.toml. Then replace `keys/gateway.credential`.
3. For 60 s no account is opened, and no `to-sign.json` appears. The account is opened as soon as the orders stop. With 8 connections it took over 40 s once.

**Control.** Send no orders.

**Cause, by reading.** `account` (cli/src/bank/enrolment.rs) signs as the gateway's client at its floor, which the gateway has always just taken. It loops on `SequenceTaken` with no bound, under the step's lock.

**Proposed fix, not built.** Sign above the gateway's blocks, or have the gateway send the request. Bound the loop, and report it.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
