# O6014. After an export, the command gives a false, final statement for a day of the old network (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks P76.

**Harm.** Tier 2. The statement is marked final, has the export's balance at both ends, and has no lines.

**Steps.**

1. On a localnet, pay 250.00 from account 2. Close the day early, and then pay 1.00 more.
2. `statement 2 --day DATE` for the closed day gives 10000.00 to 9750.00, with one line.
3. Found a new network from an export. There the same command gives 9749.00 to 9749.00, with no lines and `final: true`. The gateway rightly gives 404.

**Control.** Ask the old network again.

**Cause, by reading.** The fix of B1053 is only in the gateway's `EndedDay::new`.

**Proposed fix, not built.** Move that check to the client, so that both refuse a day which ended before the network began.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
