# Q606. After a waiver, a gateway whose store is lost takes no order

**Found by** a tester of the gateway.

**How it shows.** The governors waive history that has a request of the gateway's client. On an empty store, every new key then gets 503. 02233261 does the same.

**Cause.** A store reads every request that it did not sign before it signs any, and that one's receipt is gone.

**Fix.** The waived request was the only trace of its key, so no rule of the gateway's own can make it safe to go on. It still signs nothing, but its error now names the run of sequences that no endpoint has. The operator gives that run up with `lost_sequences`, and every request outside it is read as before. See [the design](../2440-a-gateway-after-a-waiver.md).

**Test.** `a_gateway_takes_new_orders_once_it_is_told_which_of_its_requests_are_lost`. It replaces an expected failure which asked for a new order to be paid with no word from the operator, since that could pay a key twice. The tester's script needs the same step.

**Cost.** Nothing for each order. Once the run is given up, a repeat of one of its keys pays again, as the guide and the error say. The requests after it count as possibly untagged until the next fence, so a like order with the same reference gets 409.
