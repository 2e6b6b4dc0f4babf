# 417. O7: a payment that lost every race for a sequence gave no reason

**How it showed.** In the outside check's script `sdks`, a `transfer` lost 16 sequences in a row to its client's other programs. It truly said that nothing was done, but its `reason` was null.

**Cause.** The command dropped the last error when it gave up.

**Fix.** It keeps that error as the cause, so the reason is `sequence_taken`.

**Test.** `a_payment_that_loses_every_race_for_a_sequence_gives_that_as_its_reason`.

**Cost.** None.
