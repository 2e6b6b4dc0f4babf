# 280. V1: a feed skipped a payment while the honest endpoint was down

What [174](174-ask-the-other-endpoints.md) left of G11.

**How it showed.** One endpoint left a payment out of a feed, and the other was down. The feed moved past the payment for good. A node that
always lies had only to wait for its witness's next restart.

**Cause.** An endpoint that did not answer in three seconds counted as one that had nothing to add.

**Fix.** In each SDK, a feed moves only once more than half of its endpoints have answered or declined, and more than half of those that have served it
before have answered. Otherwise the call ends as unknown, and a follower asks again.

**Tests.** `a_feed_skips_no_payment_while_the_honest_endpoint_is_down`, and its likes in Python and Java.

**Cost.** Availability. With two keepers, either can hold a feed up. So can half of the endpoints, if they have not answered since it began.

**Superseded** by [350](350-a-feed-is-proved.md), which proves a feed and needs no majority.
