# O6013. A caller that was taken out keeps the gateway down (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks the rule that settings change with no restart.

**Harm.** Tier 3. The log says that the change is in force, and ISO 20022 stays down for every caller.

**Steps.**

1. Run a gateway. Delete at every validator a segment with a line of an account that no caller reaches, and do not waive it.
2. Add a caller with that account. The inbox and `/health` give 503, as the guide says.
3. Undo the edit. Both still give 503 after 45 s.

**Control.** Restart the gateway as well.

**Cause, by reading.** `WholeBank` (gateway/src/caller.rs) loses no account until the next start.

**Proposed fix, not built.** Drop a removed caller's accounts when the settings are loaded.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
