# R721. A liar that says "not now" at once holds up a replay

**Found by** a tester of [serving to finish](../2561-serving-to-finish.md), by reading, and then in a unit test. No release had it.

**Cause.** A refusal made a range pause for 300 ms, but counted against the peer only for as long as the answer took, or 10 ms. So a liar that refused at once seemed far quicker than a busy honest server,
and was asked for the same page again and again. With one liar among four, and honest pages that took 300 ms, a replay of 300,000 entries took 236 s. With a silent liar it took 3.2 s.

**Fix.** A refusal counts for at least the 600 ms for which a server may keep a request. That alone was not enough, since one prompt page wipes a peer's record clean.
So a peer that has refused a page is also not asked for it again until all the others have been asked.

**A wrong first fix** waited until the others had *refused*. A liar that stayed silent never did, so once the honest peers had been busy, only the liar was ever asked. `challenges_do_not_keep_timeouts_from_growing_by_failures_alone` caught that.

**Tests.** `a_peer_that_says_not_now_at_once_does_not_seem_the_quickest` and `a_peer_that_serves_one_page_in_twenty_cannot_refuse_the_same_page_again_and_again`.
