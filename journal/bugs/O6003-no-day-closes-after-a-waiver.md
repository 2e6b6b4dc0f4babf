# O6003. After a waiver, no business day closes at the gateway (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks P185 and P190.

**Harm.** Tier 2. One account with a waived line fails every later day for each caller that reaches it. A reader with `through` never gets its `day_end`, and so never goes on. The webhook `day.ended` makes the same read.

**Steps.**

1. Run a gateway throughout, with a caller that reaches account 2. Pay from that account before, within and after one segment of the log.
2. Delete that segment at every validator, and waive it. Pay once more.
3. Close the day early, and then a second day, which lies wholly after the waiver.
4. For that day, `/v1/days/DATE`, the statement and `/v1/events?through=DATE` all give 503.

**Control.** Lose and waive nothing.

**Cause, by reading.** `at_end` and `prove_pages` (gateway/src/scheme/closings.rs) start from the day before's kept end, or else from `Mark::default()`. Both lie before the gap. No end is then kept, so each later day fails in the same way.

**Proposed fix, not built.** A day's end needs only the lines after it. Prove it from those when the earlier mark lies before a waiver.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
