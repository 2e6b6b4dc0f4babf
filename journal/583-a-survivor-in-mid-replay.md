# 583. Z16: a survivor that was replaying the log could draft no disaster plan

**How it showed.** The only survivor with a state was catching up when the others were lost. It was told that it had no complete state, so no plan could be made, even if another survivor had the whole log.

**Cause.** In the middle of a replay a ledger has no commit proof, from which the plan took its epoch and its last block.

**Fix.** The epoch comes from the ledger, and the block from the first commit that reported entries lead to. If they lead to none, `--accept-loss` goes on from the ledger as it is, unless a report holds its last block,
since that survivor can keep more.

**Test.** `a_survivor_that_was_replaying_executes_the_log_of_one_that_has_no_state`. One in eight sets of the random reports of [580](580-entries-that-the-reports-prove-together.md) has such a drafter. Both take the commit proof from a ledger that had one.

**Cost.** None.
