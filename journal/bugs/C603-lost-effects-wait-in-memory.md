# C603. A node that has found a commit rotten keeps its changes only in memory

**Found by** `two_validators_heal_from_storms_of_rot_and_read_errors`, whose seed 493 began to fail with the fix of [K501](K501-rot-beyond-parity-at-every-holder.md). It breaks P25, P94 and P147, beyond the fault bound.

**How it showed.** Both validators had lost their states, and each a different commit. Both were still copying after 120 s, and no transfer was saved.

**Cause.** The commit of entries 40 and 41 rotted at m0, before its state's files had those changes. It found the rot, fetched the entries and was whole again. But fetched entries bring no effects, so the changes were now only in its memory, where they could wait five minutes for the write-back.
A power cut took them 1.4 s later. The peer no longer had those effects either, and one of the three pages that they had changed rotted there. So that page was stale at one node and rotten at the other, and no salvage gave the root.

We first took it for [N433](N433-scattered-rot-without-saved-hashes.md), but no choice among the versions could have succeeded. K501's fix touches neither the write-back nor the salvage, and only steered the seed into this older fault.

**Fix.** When a node repairs a segment whose effects a start would still need, the ledger flushes its dirty pages without delay, and the store hastens its own rounds. The watermarks then move past the segment.
A crash before the rot is found, or before those writes end, still costs the node its state, as it must.

That alone made seed 395 halt. Once the watermarks had moved, a node deleted the damaged segment, whose other effects its peer's salvage then needed. So such a segment now stays until the watermarks next move of their own accord, and a start deletes none before the pages have given a state.

**Tests.** `a_node_that_has_found_a_commit_rotten_keeps_its_state_through_a_power_cut` failed without the fix. Seed 493 passes, and is back in its list, which 395 has joined. We have not tried it on real processes.
With two seats, none of seeds 0 to 399 halted, either just before this fix or with it. Nor had any [before K501's](../2200-leads-on-rot.md).

**Cost.** Each such repair writes the dirty pages once, at the disk's pace. In a state far larger than its cache, that is a round through the whole file. On an idle network the damaged segment keeps its room until the next entries have been written back, or the node restarts. No format changes.
