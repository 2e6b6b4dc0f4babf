# 123. M8: claims to hold the history outlived a disaster

**How it showed.** Two members lost their data in a disaster and were seated again in a smaller committee. Their old claims were now a quorum, and
released the last holder.

**Cause.** The recovery kept `holds`. So did a change of node key.

**Fix.** A recovery voids every claim and takes back every release. A change of node key ends the member's claim.

**Test.** `the_last_holder_of_the_history_is_not_released_on_the_word_of_disks_that_a_disaster_took`. Nodes now also withdraw such claims by themselves, so `claims_from_before_a_disaster_release_no_leaver` tests the rule alone.

**Cost.** After a disaster every leaver reads `must run` until the new committee has vouched again.
