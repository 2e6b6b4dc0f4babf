# 320. O2: survivors without a quorum stayed at different positions

**How it showed.** In 2 of 14 disaster recoveries on real processes, connected survivors showed positions one entry apart for a minute. The first
step of [the runbook](../docs/operate/disaster.md) waits until they agree, so it never ended. Going on regardless gave a right plan, and lost nothing.

**Cause.** A timeout carries only the high QC, and a peer in the same view was told nothing. A commit that only some had heard of, as one that was made by
confirmation can be, is otherwise learned from the next block. Without a quorum there is none.

**Fix.** A node that has stalled sends its last commit certificate to each validator whose status it hears, at the rate of any other hint.

**Test.** `survivors_without_a_quorum_learn_of_a_commit_that_only_one_of_them_knew`, in `sim/tests/scenarios/confirming.rs`, and the outside checker's `disaster`.

**Cost.** One certificate for each ping while nothing commits. It is not verified unless it is news.
