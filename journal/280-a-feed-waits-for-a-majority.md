# 280. V1: a feed skipped a payment while the honest endpoint was down

What [174](174-ask-the-other-endpoints.md) left of G11.

**How it showed.** One endpoint left a payment out of a feed, and the other was down. The feed moved past the payment for good. A node that
always lies had only to wait for its witness's next restart.

**Cause.** An endpoint that did not answer in three seconds counted as one that had nothing to add.

**Fix.** In each SDK, a feed moves only once more than half of its endpoints have answered or declined, and more than half of those that have served it
before have answered. Otherwise the call ends as unknown, and a follower asks again.

**Tests.** `a_feed_skips_no_payment_while_the_honest_endpoint_is_down`, and its likes in Python and Java.

**Cost.** Availability. With two keepers, either can hold a feed up. So can half of the endpoints, if they have not answered since it began.

**What is left of G11.** A feed is still not proved, so most of its keepers, or its only one, can hide an entry. So can one node hide an account from a list.
Holding a feed against the accounts' counts of postings does not cure that. No count is known for the position at which a feed resumes, and an account that
is hidden altogether is never read. A proof needs a count for each client in the state, which changes the ledger.
`a_feed_skips_no_payment_though_its_only_endpoint_lies` is expected to fail.

A feed that begins while its honest keeper is down can also be deceived, if nodes without statements make up the majority. Counting every silent endpoint
as a keeper was tried. It stopped the usual feed, from one keeper of four nodes, whenever any other was down, and
`a_two_phase_payment_settles_once_through_a_handover_and_a_crash` failed. So
`a_feed_skips_no_payment_though_it_begins_while_its_only_honest_keeper_is_down` is expected to fail too.
