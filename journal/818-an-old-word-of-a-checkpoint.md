# 818. T60: a checkpoint that was named long ago let a false next epoch in without a hearing

It was found by attacking the fix of [T52](770-an-own-close-vouched-for-the-next-epoch.md), which had missed it.

**How it showed.** A validator was cut off through two closes. The others' word of the first reached it late, as it does from a buffer, and it followed that at once. Forgers with the keys that the second had retired, and one node key,
carried on the epoch between. They were half a second ahead of the honest validators, and it committed their entries.

**Cause.** Entering an epoch ended a stall without a hearing, unless the checkpoint was the validator's own. But those who name a checkpoint do not say that it is still the latest.

**Fix.** Any checkpoint that ends a stall begins a hearing, unless peers had shown it for a full one. The special case for its own is gone.

**Test.** `a_checkpoint_that_a_quorum_named_long_ago_does_not_vouch_for_the_next_epoch`, in `rival_checkpoints/`. The model is `hearing/OldNamesVouchForTheSequel`.

**Cost.** A validator that was cut off at a close executes a round trip later, or three seconds if it cannot reach a quorum of the new committee.
