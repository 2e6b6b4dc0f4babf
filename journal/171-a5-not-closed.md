# 171. A5: a node that has not caught up says that a closed epoch has not closed

**How it showed.** After a restart, `GetCheckpoints` gave an empty page for an epoch that had closed. On that answer a light client goes on trusting retired keys.

**Cause.** Checkpoints never change, so the call had no check of freshness. But "there is no later one" does change.

**Fix.** While the [read gate](169-a4-one-read-gate.md) is shut, an empty page becomes a problem that says to retry. A page that has checkpoints is still served, since trust must be renewable with no quorum.
It carries `caught_up`, so that a poll can tell whether its last checkpoint is the latest.

**Test.** `a_node_that_has_not_caught_up_serves_its_checkpoints_and_does_not_say_that_there_are_no_more`.

**Cost.** One field in the API.
