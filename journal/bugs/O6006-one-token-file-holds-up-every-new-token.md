# O6006. A mistake in one token file holds up every caller's new token (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks the rule that one caller's mistake holds up no change to another.

**Harm.** Tier 3. A caller that replaces its token is locked out. The log names the cause, but `settings_loaded` stays 1.

**Steps.**

1. Start a gateway with the callers a, b and c. Wait 4 s after each of the next changes.
2. Add a second token to a's file. Paste a's first token into b's file. Then take it out of a's.
3. Replace c's token. The new one gets 503 until b's file is mended.

**Control.** Leave b's file alone.

**Cause, by reading.** `owners::enrol` fails for all callers on one `check_name`, so `Reloader::prepare` admits none. It is the other half of D1052.

**Proposed fix, not built.** Enrol each caller by itself.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
