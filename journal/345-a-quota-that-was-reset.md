# 345. T13: the runbook's `set-quota` reset a member's quota of holds

**How it showed.** The runbook's line had no `--holds`, so raising a member's accounts put its holds back to 100,000.

**Cause.** The motion replaces the whole quota, and that one option had a default.

**Fix.** All four are required. Reading the present figure would not do, since governors sign offline and must sign the same motion.

**Test.** `genesis_sets_ceilings_and_quotas_and_the_governors_raise_a_quota`.

**Cost.** One more option to type.
