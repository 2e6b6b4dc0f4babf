# 234. Q5: a leaver's node repeated a release that had been taken back

**How it showed.** In an attack on the fix for D1. The runbook has a leaver look again just before it erases its disk. If its node had been
cut off, or had just started, it said `safe to switch off` although a successor had since lost its history and the ledger had recalled it.

**Cause.** A release used to be final, so the status showed it from any ledger, however old.

**Fix.** `safe_to_switch_off` is false for every member while the node is not ready, and `epochal status` says why. The tests for J3 and M8
now ask every node, so that this cannot hide a false release from them.

**Test.** `a_leaver_that_is_cut_off_does_not_repeat_a_release_that_was_taken_back`.

**Cost.** Nobody is told to switch off during an outage. An evicted or removed member's own node is shut out soon after its release, so its
operator may have to ask another bank.
