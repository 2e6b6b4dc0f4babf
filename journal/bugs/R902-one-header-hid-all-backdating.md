# R902. One header that was dated far ahead let a leader hold block time back for its whole term (fixed)

**Found by** a tester of [the leader that stays](../2700-a-leader-stays.md), by reading. It was never released.

**How it showed.** In the simulator, a leader opened its view with a header that was dated an hour ahead, at a height that the view before had already filled. It had no rival there, so it was no evidence.
The leader then backdated every real block, and nobody objected. Requests could have settled up to a term after their deadlines, where `SECURITY.md` says about four seconds.

**Cause.** A node judged the view by the latest time that any signed header had borne. A header need not lead anywhere.

**Fix.** It goes by the head of its block tree. Whatever follows that block must be dated later, or be a rival to a block that the leader has signed.

**Test.** `staying::a_header_that_is_dated_far_ahead_hides_no_backdating`.
