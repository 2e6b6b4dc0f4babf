# 280. V1: a feed skipped a payment while the honest endpoint was down

What [174](174-ask-the-other-endpoints.md) left of G11.

**How it showed.** One endpoint left a payment out of a feed, and the other was down. The feed moved past the payment for good. A node that
always lies had only to wait for its witness's next restart.

**Cause.** An endpoint that did not answer in three seconds counted as one that had nothing to add.

**Fix.** In each SDK, a feed moves only once more than half of the endpoints that may keep statements have answered. Only one that has itself
declined the call is left out of that count, and that is remembered while it is down. Otherwise the call ends as unknown, and a follower asks again.

**Tests.** `a_feed_skips_no_payment_while_the_honest_endpoint_is_down`, and its likes in Python and Java.

**Cost.** Availability. With two keepers, either can stop a feed. With one, so can any listed endpoint that has not answered since the feed began.
Three keepers, or one's own alone, avoid that.

**What is left of G11.** A feed is still not proved, so most of its keepers, or its only one, can hide an entry. So can one node hide an account from a list.
Holding a feed against the accounts' counts of postings does not cure that. No count is known for the position at which a feed resumes, and an account that
is hidden altogether is never read. A proof needs a count for each client in the state, which changes the ledger.
`a_feed_skips_no_payment_though_its_only_endpoint_lies` is expected to fail.
