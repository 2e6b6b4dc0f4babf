# 678. Z23: the runbook halted if the only state was on a survivor that the recovery did not seat

It was found by the test of [677](677-a-state-from-before-the-first-recovery.md), and needs no second disaster.

**How it showed.** The seated survivors had damaged states, and the plan was drafted and adopted on a node without a seat. All started, and nothing ever committed.

**Cause.** A node without a state knows only the committee and its seeds. It took the one that had the state for a stranger, from which it takes nothing but checkpoints.

**Fix.** The runbook lacked a step: each seated node lists that survivor as a seed. No code changed. The plan's digest covers no unseated node's key, so a node could not tell by itself which stranger to let in.

**Test.** `a_node_without_a_seat_believes_the_only_survivor_that_has_one_and_gives_it_the_state` takes the lines from the runbook, and halts without them.

**Cost.** A step by hand, in that case only.
