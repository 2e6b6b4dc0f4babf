# O6005. The follower puts an expired queued payment on the wrong business day (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks the rules that a row has the day on which it ended, and changes only once.

**Harm.** Tier 2, and small. The reports `failures` and `billing` count the payment on the next day. It takes no fault.

**Steps.**

1. Run a follower, and set the day to close in 20 s.
2. Queue a payment that cannot be covered, with `--expires-in 3s`. Send nothing more until the day has ended.
3. Its row first says `expired` with today's date. It then changes to tomorrow's, with an `ended_at` of today.

**Control.** Make one transfer between the expiry and the cut-off.

**Cause, by reading.** `lapse` (follower/src/batch.rs) takes the date of the first entry after the expiry.

**Proposed fix, not built.** Take the business date of the expiry itself.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
