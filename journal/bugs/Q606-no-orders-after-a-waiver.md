# Q606. After a waiver, a gateway whose store is lost takes no order

**Found by** a tester of the gateway.

**How it shows.** The governors waive history that has a request of the gateway's client. On an empty store, every new key then gets 503. 02233261 does the same.

**Cause.** A store reads every request that it did not sign before it signs any, and that one's receipt is gone.

**Why it is open.** The waived request was the only trace of its key, so any key may be that one. A gateway that passed it by could pay twice, and no rule of its own can tell. An operator could be asked to accept that risk, as the outbox's `since` does, but that has not been built. The bank can give the gateway a new client, whose keys all count as new.

**Test.** The expected failure `a_gateway_takes_new_orders_though_an_earlier_one_was_waived`.
