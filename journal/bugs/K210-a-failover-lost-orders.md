# K210. A rename freed keys, and a failover to an asynchronous standby lost orders

**Found by.** The project's own documents admitted it, and a review of them listed it.

**How it showed.** The guide forbade both.

**Cause.** The store alone knew which key an order had.

**Fix.** [G217](G217-a-renamed-caller-paid-again.md) has the rename. A standby that lags is a store that went back. Every request carries a tag of its key, by which a forgotten order is found ([1720](../1720-tags-in-the-gateways-requests.md)).

**Test.** `gateway::restores::a_database_that_fails_over_to_a_lagging_copy_pays_nothing_again_and_hides_no_event`, and
`gateway::forgetting::every_kind_of_order_has_its_first_answer_after_the_store_is_lost_and_no_other_body_has`.
An order that got 202, and that neither the standby nor the log has, is in no place from which it could be recovered. It is paid once when its caller repeats it.

**Cost.** Nothing beyond the tags.
