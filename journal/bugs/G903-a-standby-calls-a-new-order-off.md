# G903. A gateway that had been idle called a new order off (fixed)

**Found by** the tester of [gateways that share no lock](../2905-trying-to-make-a-key-pay-twice.md). No release had it.

**How it showed.** A standby kept its block of sequences while a sibling's fence voided it, and the entry of that fence was later waived. The standby's next order got 402 `called_off`, which is final.

**Cause.** If no endpoint has the entry that took a request's sequence, that may have been a void, so the gateway called the order off. But nobody can aim a void at a sequence that no caller was told.

**Fix.** Only an order that the journal has is called off for that reason. Any other is signed again, above the floor, and so is a look-up's question.

**What is left.** With `wait=0`, the order may be in the journal before the endpoints have answered. It is then still called off, and is never paid.

**Test.** `a_standby_whose_sequences_a_lost_fence_has_voided_does_not_call_a_new_order_off`.
