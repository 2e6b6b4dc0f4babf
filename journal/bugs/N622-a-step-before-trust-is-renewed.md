# N622. The disaster's runbook named a node key too early

**Found by** a tester of [N401](N401-a-stolen-home-answers-the-roll-call.md)'s fix, before it was merged.

**How it showed.** `validator rotate-node-key` signed nothing, and said that a node had given a false answer.

**Cause.** The step came before the one that gives the command's profile the recovery's digest.

**Fix.** It now comes after that.

**Test.** The tester's control ran the steps in this order. `the_survivors_carry_the_log_on_by_the_runbook` names a lost member's key after the renewal.

**Cost.** None.
