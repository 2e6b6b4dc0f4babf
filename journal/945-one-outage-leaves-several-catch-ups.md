# 945. BUG: W50, a validator that had missed a close seemed slow, and Byzantine leaders had long turns

Found by attacking the fix for [W34](845-catching-up-is-a-step.md), which caused it.

**How it showed.** In the simulator, two validators of seven seemed slow and signed only timeouts, while an honest one was down for an hour. That one had missed a close, and its peers took 3 s for a read while it caught up.
The first two transfers after that took 50 s and 12 s. With W34's fix undone they took 11 s and 2 s.

**Cause.** One long step counts for nothing, since it may be an outage. But one outage leaves several catch-ups in a row: a replay up to the close, another up to the last commit, and perhaps a wait for the checkpoint before them.
Each doubled the validator's reported delay. The quorum needed it, so the wait for a QC was five times that, and the ceiling on a turn had grown during the outage.

**Fix.** While a validator does not already seem slow, its first three long catch-ups since a handover count for nothing. Those transfers now take 11 s and 2 s.

**Tests.** `slow_network::nor_if_the_validator_that_returns_has_a_close_to_catch_up_with`, and one in `replica/src/ordering/timing/own_delay.rs`.
The scenario gives the first transfer 15 s. With the usual 10 s it fails for another reason, with or without W34's fix: the two views that the validator sits out take 8 s. That form is an expected failure, under [Y12](802-a-timeout-held-in-the-second-view.md).

**Cost.** Attackers that keep a validator behind gain three more epochs before timeouts follow it, and again for each handover that counts. No format changed.
