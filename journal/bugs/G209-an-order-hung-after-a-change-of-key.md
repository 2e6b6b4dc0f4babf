# G209. After a rolling change of key, an order stayed pending for good

**Found by.** A tester of the gateway.

**How it showed.** A gateway with the old key took an order after the other had fenced. It pinned the floor, and `/health` said 200.

**Cause.** An order was signed again only once its sequence was taken, and nothing asked for another fence.

**Fix.** When validators decline a request for its key, a gateway with another key fences it off and signs it again, unasked. A gateway whose own key is declined, or whose last group of orders failed, fails `/health`. Its sweep tries again each second.

**Test.** `gateway::forgetting::a_gateway_with_a_replaced_key_fails_its_probe_and_the_other_site_finishes_its_order_unasked`.

**Cost.** Once its key has been declined, a gateway answers new orders with 503, and no longer with 202.
