# C601. A repair waits for entries that are waived (open)

**Found by** a tester of the fix of [C522](C522-a-repair-first-fetches-the-log.md). It came with the fix of N432.

**How it showed.** A validator missed some entries, which the others then lost and the governors waived. It came back with a damaged state, and began to sync after 12 s for one flipped bit, and after over 45 s with every page rotten.

**Cause.** Its blocks may be the last copy of those entries, so it does not sync past them until a peer has served them, or its salvage has succeeded or failed four times. No peer serves a waived entry.

**Why it is open.** The waiver is in the state that the node has yet to fetch. Until then it sees only that no peer has the entries, which is just when the wait saves them. A peer could prove the waiver against its state root, in a new message. We did not build that.

**Test.** `a_repair_does_not_wait_for_entries_that_are_waived` is expected to fail.
