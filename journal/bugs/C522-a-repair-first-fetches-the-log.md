# C522. A repair first fetches the log that its node has missed

**Found by** a tester of the fix of [N432](N432-a-commit-left-only-as-blocks.md), which caused it. No release has it.

**How it showed.** A validator missed 25 MB of batches, and came back with a rotten page on a link of 8 Mbit/s, while the quorum needed it. The next payment took 29 s, against 0.9 s before that fix.

**Cause.** The sync waited until up to 32,768 entries after its log had been served, although its blocks could be the last copy of only the first few.

**Fix.** It waits only for as many entries as its blocks may give. That is reckoned from their requests and their certificates. Entries that the ledger adds by itself in the last blocks are not counted, so the wait may end a few entries early.

**Test.** `rot_everywhere::a_repair_does_not_wait_for_entries_that_its_blocks_could_not_give`.

**Cost.** None. If no peer serves those entries, as after their waiver, the repair still waits. That is [C601](C601-a-repair-waits-for-waived-entries.md).
