# N702. A timeout came before a confirmation

**Found by** tracing a run of [K226](K226-a-silent-region-of-a-thousand.md)'s scenario, in which the close took 0.8 s longer to commit than the block before it.

**Cause.** The QC of a `last` block asks for a confirmation and opens the next view. If that view's leader was absent, a node timed out in the same pass of its steps, before it came to confirm. The safety rules then forbid the confirmation. So the block waited for two rounds under the next leader that was up.

**Fix.** A node signs any confirmation that is due before it times out.

**Test.** `slow_machines_stay_prompt_when_a_region_freezes_in_a_roll_call` fails without it, with a p99 of 2.57 s, and has 2.4 s with it. That test rests on one seed, and no script tests this alone.
