# 500. Z1: a disaster dropped saved transfers if the one survivor with a state had missed two closes

What [125](125-a-witness-without-a-state.md) left of M7.

**How it showed.** Two of four were lost. One survivor had the whole log and a damaged state, and the other had been down for three closes. That is within the bound of a recovery, but no plan could be made
from both reports. Leaving the first out, with `--accept-loss`, would have dropped three epochs.

**Cause.** A report held only its node's latest checkpoint, so nothing proved the entries of the epochs before the last.

**Fix.** A report with entries also holds the checkpoints of the closes among them. The plan replays one epoch after another, each up to the head that its committee signed, and keeps those signatures.

**Test.** `a_survivor_that_has_missed_several_closes_executes_the_log_of_one_that_has_no_state`.

**Cost.** A report has one more field.
