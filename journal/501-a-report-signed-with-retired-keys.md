# 501. Z2: retired keys put a false history into a disaster plan

It was found while fixing [Z1](500-a-laggard-several-closes-behind.md), and is as old as [125](125-a-witness-without-a-state.md).

**How it showed.** The only honest survivor with a state had missed a close. A Byzantine one reported other entries, and a rival checkpoint that the retired keys had signed for them. An honest report had the true
entries and checkpoint. The plan took the false ones, without `--accept-loss` and without a word.

**Cause.** The first checkpoint that verified decided the epoch. No other report's was compared with it.

**Fix.** No plan is made while a report holds another checkpoint for an epoch that the plan rebuilds, or for the close that it would give up. The message names the digest and the node, and the operators decide which is true.
And entries that lead to a signed close are taken before any that lead only to a commit certificate. Forged ones used to put the close out of reach, so that `--accept-loss` kept them in its place.

**Tests.** `a_history_that_retired_keys_have_signed_goes_into_no_plan_beside_the_true_one` and `commits_that_retired_keys_have_signed_do_not_keep_a_plan_from_the_true_close`.

**Cost.** One more way for a false report to stop a plan until it is left out. If no honest survivor has seen the close or any later one, nothing shows the forgery, as for any party that hears only from the forgers.
