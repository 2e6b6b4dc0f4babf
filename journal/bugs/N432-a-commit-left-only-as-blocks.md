# N432. A rotten commit is not redone from sound blocks

**Open.** It breaks P2, P24, P94 and P147, beyond the fault bound. 02233261 has it too.

**Found by** a tester who checked our altered tests, and then showed it on real processes, in 3 of 27 networks of two validators. It takes all of these:

1. One validator loses power before it has synced its last commits. It voted for their blocks, so it still holds those.
2. The other's record of such a commit rots, and its parity does not cover that.
3. A page of the first one's state rots.

**How it shows.** Either both stay at `copying` and the log halts, or payments go on and both lack entries for which a client has receipts. From the same disks, with the record, the parity or the page left sound, both were whole within 2 s. So the disks hold all that is needed.

**Cause.** Salvage and backfill use only commit records and pages. The validator that is behind does not first mend its own last state and execute its blocks again. It takes the other's later state, or waits for it, although nobody has the entries between. We infer this from the controls, and have not traced it.

**The storm of rot leaves this fault out.** Seed 90 of the simulator's `--family rot` failed with two nodes that both stayed at `copying`. We guessed that the storm had rotted the only copy of a commit, which nothing could heal, and narrowed it: `has_copy` lets a commit rot only if another machine has logged it and gone on. But the record is not the only copy, since every voter holds the blocks, and so the narrowing hides this bug. Seed 90 had the same symptoms, though we cannot prove that it was this: it now passes even without the narrowing. `has_copy` also spares the newest commits, and any that the nodes batch differently. So a storm that passes says nothing of those. The narrowing stays only because the storm would otherwise fail now and then on this bug. A fix must remove it for networks of two or more.

**Test.** `rot_everywhere::a_rotten_commit_is_redone_from_the_blocks_of_a_peer_whose_pages_have_rotted` is marked, and shows the halt. The test before it has the same disks without the rotten pages, and passes. No test shows the other outcome, in which the log goes on without the entries.

**A fix that nobody has built.** While no peer holds the entries after a node's own last commit, the node should salvage the state of that commit, and execute its blocks, before it takes a later state. That is no small change. Salvage can aim only at the end of the node's log, and in the marked test the second node too ends with a gap at that entry, so its log has already moved past the commit to aim at.
