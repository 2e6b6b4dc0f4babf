# 346. T14: a huge `clock_drift_ms` made a validator panic

**How it showed.** With 9,000,000,000,000,000,000 in its config, the node panicked at its first vote.

**Cause.** The conversion to microseconds overflowed.

**Fix.** It saturates.

**Test.** `any_setting_of_the_clock_drift_can_be_voted_with`.

**Cost.** None.
