# G205. A refused acceptance got 200 once the store was lost

**Found by.** A tester of the gateway.

**How it showed.** Two keys accepted one hold. After the loss, both said that they had done it.

**Cause.** An answer was matched by its hold alone, and the stray that was done replaced the others.

**Fix.** Every request carries a tag of its key, by which a forgotten order is found ([1720](../1720-tags-in-the-gateways-requests.md)). An answer with no tag gives 409, and never an outcome.

**Test.** `gateway::forgetting::every_kind_of_order_has_its_first_answer_after_the_store_is_lost_and_no_other_body_has`.

**Cost.** Nothing beyond the tags.
