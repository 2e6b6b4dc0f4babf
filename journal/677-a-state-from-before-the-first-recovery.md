# 677. Z22: no disaster plan could be made from a state that was older than an earlier recovery

**How it showed.** After a second disaster the only whole state was from before the first recovery. Another survivor reported every entry since, and the plan was refused for ever, though all were honest.

**Cause.** Entries counted only if they led to a signed head, and nobody signs a recovery checkpoint.

**Fix.** An unsigned checkpoint that follows the rebuilt epoch counts as its close if it is in the survivor's own report, which has it once the node was given the digest, or in one that is named with `--believe`.
Otherwise the refusal gives the digest and the node, since anyone can make up a recovery.

**Test.** `a_survivor_that_has_missed_a_recovery_executes_the_log_of_one_that_has_no_state`.

**Cost.** `--believe` says more than it did: a node that is believed can make up an earlier recovery.
