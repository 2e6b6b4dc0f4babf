# 723. V63: `trust renew` did not lift the fence of a history that was given up

A break of the fix for [V52](601-a-rival-undid-a-renewal.md).

**How it showed.** Trust had once been renewed to a checkpoint that turned out to be a rival's, or that a recovery gave up. The trust file was moved aside, but not `epochal.seen`, and started again from a true digest.
Every call then ended as unknown, through restarts, and `trust renew` changed nothing.

**Cause.** A renewal left `epochal.seen` alone if the old trust had its checkpoint, without a look at the fence.

**Fix.** It also rewrites the file if the fence contradicts the new trust.

**Test.** `a_renewal_lifts_the_fence_of_a_history_that_was_given_up`. Only the command renews.

**Cost.** None. A fence older than the renewal's digest contradicts nothing that the new trust holds, so it stays, and is harmless.
