# 187. C8: a member could still be starved through each leader's term

Also found as B14.

**How it showed.** A request that came after the 450 ms for which a long term waits, just behind three jobs of forgeries, was discarded with every term. So was one behind jobs that outlasted the ceiling on a turn, if each view
committed something early.

**Cause.** The leader's queue is fair only within a term. And a view that committed early counted as having needed little time, even if it then timed out.

**Fix.** [Overdue lists](184-overdue-lists.md) are checked outside the term, and wait for no job in it. A view that times out now counts in full towards the ceiling.

**Tests.** The last two scenarios in `sieges.rs`. Both pass on the lists alone.

**Cost.** That of the lists.
