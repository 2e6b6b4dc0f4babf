# G903. A gateway that had been idle called a new order off (narrowed)

**Found by** the tester of [gateways that share no lock](../2905-trying-to-make-a-key-pay-twice.md). No release had it.

**How it showed.** A standby kept its block of sequences while a sibling's fence voided it, and the entry of that fence was later waived. The standby's next order got 402 `called_off`, which is final.

**Cause.** If no endpoint has the entry that took a request's sequence, that may have been a void, so the gateway called the order off. But nobody can aim a void at a sequence that no caller was told.

**Fix.** Only an order that the journal has is called off for that reason. Any other is signed again, above the floor, and so is a look-up's question.

With `wait=0`, the order could be in the journal before the endpoints had answered. So a gateway that has not read its window for two seconds now reads it before it takes a sequence.

**What is left.** In a halt a gateway must still name a sequence, so it waits only half a second for the window. If that sequence was voided by a fence whose entry is lost, nothing can tell that from the caller's own void. The order is then called off, and is never paid. Its 402 is true, and the caller pays under a new key.
Signing it again could pay an order that its caller had voided. Telling the two apart would take a promise of when the lost entry was made, or a 202 that names no sequence.

**Tests.** `a_standby_whose_sequences_a_lost_fence_has_voided_does_not_call_a_new_order_off`. What is left has the marked test `such_a_standby_does_not_call_off_an_order_that_it_took_in_a_halt`.
