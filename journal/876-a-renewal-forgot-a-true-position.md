# 876. V71, V75: `trust renew` forgot a true position

V71 is fixed, and is in part a break of the fix for [V63](723-a-fence-outlasted-its-history.md). V75 is what remained, and [is fixed too](955-a-renewal-refuses-to-forget.md).

**How it showed.** A payment got position 2. The trust file was lost, and renewed from a true digest. The next read came from a stale endpoint, at position 1.
Since V63, a renewal from a digest early enough to see an old fence cut the position back too, with the trust file intact.

**Cause.** Unless the old trust vouched for it, the position was taken to be a rival history's. Nobody asked whether the true log had come as far.

**Fix.** The renewal asks for the entry at that position, under the new trust, and keeps the position if that is proved. Otherwise it says what it forgets. Only the command renews.

**Tests.** `a_read_is_not_older_than_a_receipt_after_a_renewal_if_the_old_trust_cannot_place_the_position` and `lifting_a_fence_keeps_a_position_that_the_true_log_has`.

**Cost.** After a rival or a loss, a renewal can take ten seconds longer. Other programs with that trust file cannot save a position meanwhile. `SeenFile::renew` has a third argument.

**What remained (V75).** If no endpoint proved the position in that time, it was still forgotten.
