# 343. T11: a founder that was rolled back to genesis proposed twice

**How it showed.** The leader of view 2 proposed, and was put back to a snapshot from before its first start. It found the others in view 1, and proposed in view 2 again, which is evidence against it.

**Cause.** Founders were excused from sitting out view 2, on the ground that none had had an earlier life.

**Fix.** A report says whether its sender has timed out. Only timeouts can open view 2, so a founder is excused only if none of its quorum has.

**Test.** `a_founder_that_is_rolled_back_to_genesis_does_not_propose_twice_in_the_second_view`.

**Cost.** One more byte in a report, in a wire version that was never released. A founder that starts a moment late sits out view 2.
