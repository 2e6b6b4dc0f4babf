# C601. A repair waits for entries that are waived

**Found by** a tester of the fix of [C522](C522-a-repair-first-fetches-the-log.md). It came with the fix of N432.

**How it showed.** A validator missed some entries, which the others then lost and the governors waived. It came back with a damaged state, and began to sync after 12 s for one flipped bit, and after over 45 s with every page rotten.

**Cause.** Its blocks may be the last copy of those entries, so it does not sync past them until a peer has served them, or its salvage has succeeded or failed four times. No peer serves a waived entry.

**Fix.** We had thought that a proof of the waiver took a new message. But the waived ranges are in the first page of the state, and a chunk comes with its proof. So once a blocking set of peers lacks the entries, the sync asks for the first chunk, reads the ranges, and writes nothing. The wait then skips what is waived. Peers of 486dc0ef serve it too.

**Cost.** One more chunk, of at most 1 MiB, in a repair whose entries peers lack.

**Test.** `a_repair_does_not_wait_for_entries_that_are_waived` was marked, and passes unchanged.
