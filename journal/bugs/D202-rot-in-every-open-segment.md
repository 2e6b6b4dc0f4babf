# D202. One rotten bit in each validator's open segment ended the network at its next restart

**Found** by a tester of other testers' leads. Every entry had three sound copies, and no receipt was served.

**Cause.** Each node lacked one block's effects, so it could not redo its state. Only a node with a state served effects, and never from a segment that it had found damaged.

**Fix.** In a [salvage](../1700-salvage.md), nodes with no state exchange effects, from damaged segments too. The usual backfill then fills the gaps. The scrub already read the open segment.

**Tests.** In `rot_everywhere`: `a_network_heals_after_a_restart_with_another_commit_rotten_at_each_validator`, and the same with rotten pages after a power cut under load.

**Cost.** Nothing while any quorum has a state.
