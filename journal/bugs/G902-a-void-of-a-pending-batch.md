# G902. A pending batch was paid although its sequence had been voided (fixed)

**Found by** the tester of [key books and batches](../2905-trying-to-make-a-key-pay-twice.md). No release had it.

**How it showed.** A batch got 202, and its gateway went down. The operator voided its sequence, as the guide says. The gateway came back and paid every order.

**Cause.** A gateway learns of a void by sending the stored request again. The row of an order that shared its request has only its own part, with no signature, so the gateway signed it afresh.

**Fix.** A gateway that takes such rows from the journal first reads the entry of their sequence, once for all that share it.

**Test.** `a_void_calls_a_pending_batch_off_while_its_gateway_is_down`.
