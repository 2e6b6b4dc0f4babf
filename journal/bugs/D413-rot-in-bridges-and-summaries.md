# D413. `verify` passed rot in `senders-*` and `bridges`

**Found** by a tester of the operator's tools. It exited 0 with a bit flipped in either.

**Cause.** It did not read them.

**Fix.** It checks every frame of a summary. A bad frame stays in `bridges` after the node has added its hashes again, so that file is reported only if it also lacks the bridge of a segment that the node holds.

**Still open.** That rule misses the bridge over a segment that is already lost, without which earlier entries may have no proof at this node. To report every bad frame instead would fail a sound home for ever after one power loss, since the file is only appended to. The node would first have to rewrite it without its bad frames, and a frame that merely cannot be read for now must not go with them.

**Tests.** `unseen_rot`, in which `a_rotten_bridge_over_entries_that_are_lost_is_reported` is expected to fail.

**Cost.** `verify` reads those files.
