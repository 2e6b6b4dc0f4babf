# G206. A paid order got 400 after a lost store and a change of BIC

**Found by.** A tester of the gateway.

**How it showed.** The repetition could not be drafted, and `GET /v1/orders` said 404.

**Cause.** Both looked only at the store's own orders.

**Fix.** Every request carries a tag of its key, by which a forgotten order is found ([1720](../1720-tags-in-the-gateways-requests.md)). Before a key gets 400, 403 or 404, the gateway holds the ledger's floor against its counter, and reads what it lacks.

**Test.** `gateway::forgetting::every_kind_of_order_has_its_first_answer_after_the_store_is_lost_and_no_other_body_has`.

**Cost.** Such an answer takes a read of the ledger, and the first after a start takes a fence. In a halt it may be 503.
