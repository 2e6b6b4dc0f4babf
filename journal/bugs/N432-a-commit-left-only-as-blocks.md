# N432. A rotten commit is not redone from sound blocks

**Fixed,** in two steps. It breaks P2, P24, P94 and P147, beyond the fault bound. 02233261 has it too.

**Found by** a tester who checked our altered tests, and then showed it on real processes, in 3 of 27 networks of two validators. It takes all of these:

1. One validator loses power before it has synced its last commits. It voted for their blocks, so it still holds those.
2. The other's record of such a commit rots, and its parity does not cover that.
3. A page of the first one's state rots.

**How it shows.** Either both stay at `copying` and the log halts, or payments go on and both lack entries for which a client has receipts. From the same disks, with the record, the parity or the page left sound, both were whole within 2 s. So the disks hold all that is needed.

**Cause.** The simulator's trace shows the damaged validator syncing to the other's later state within 30 ms of its start, which drops its blocks. A salvage of its own state could not have used the other's pages either, since effects only bring a page forward. That explains the halt, in which neither has a state.

**Fix.** A damaged node that holds blocks fetches no chunk until it has seen their entries served, and salvages meanwhile. Salvage mends a page that has rotted in part with single words of a newer copy, judged by the saved hash. The storm of rot now spares a commit only at a machine that is a quorum by itself, where no other need have the blocks.

**Cost.** A repair first fetches the entries of its blocks. At first it fetched up to 32,768, which was [C522](C522-a-repair-first-fetches-the-log.md). If nobody has them and salvage fails, it is delayed by four attempts and about 10 s of pauses. No format changes.

**Tests.** `rot_everywhere::a_rotten_commit_is_redone_from_the_blocks_of_a_peer_whose_pages_have_rotted` was marked, and passes. It showed the lost entries, and not the halt as we had thought. `two_validators_without_a_state_redo…` shows the halt: with the fix switched off, both stay at `copying`. Its first form had too short a history, and passed either way. Neither outcome has been tried again on real processes.

**The second fix.** If the whole page was lost, and the blocks changed a word of it that no earlier effect had, no state file had the old value. After four attempts the node synced, and dropped the blocks. Now a sync keeps them, and a node that has blocks for a gap which nobody fills replays the log from genesis and executes them. [2572](../2572-two-more-ways-back-from-rot.md) has the design. `a_rotten_commit_is_redone_though_a_whole_page_before_it_is_lost` was marked, and passes unchanged. `the_blocks_that_a_sync_has_passed…` has a gap that is longer than the blocks, and `a_commit_that_has_rotted_at_its_only_holder…` runs the replay on a real node.
