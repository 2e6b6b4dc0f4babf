# 396. X22: once old checkpoints were waived, nobody could start from a digest

**How it showed.** In a run of [the fix for X13](388-a-checkpoint-waived-alone.md) on real processes. The governors waived a lost checkpoint, and every disk was then replaced. The validators were whole, but no new client found the latest digest,
and `trust renew` and `join` search in the same way. A waiver of the first entries could do the same.

**Cause.** The search for a digest began with genesis, and gave up on an endpoint that lacked any checkpoint on its way.

**Fix.** In all three SDKs it passes over those that are missing, up to eight in a row. If it then finds nothing, it gives the same error as before, so a node that is still filling in its history denies no digest.

**Tests.** `a_checkpoint_that_all_have_lost_is_waived_and_no_entry_is_lost` on real processes, and `the_checkpoints_after_those_that_are_missing_are_found` with its like in Python and Java.

**Cost.** Up to eight more calls for each page that begins at a missing checkpoint. An audit from genesis cannot pass a lost checkpoint, waived or not.
