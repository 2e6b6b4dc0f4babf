# G5005. A batch whose sequences were all voided was paid in part by its repeat (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** 10,000 payments were pending, and the operator voided their 40 sequences. A repeat in the gateway's first second got 402 for 4,096, and paid the rest.

**Cause.** A start adopted one page of the journal. A call never reads the journal, so it signed the other orders afresh.

**Fix.** A start adopts every page before the port opens. Adopted payments that shared a request now share one again, where each had its own.

**Cost.** A start reads the whole journal.

**Test.** `no_payment_of_a_large_batch_whose_sequences_were_voided_is_paid_by_its_repeat`. Its first form failed for another reason: a localnet takes the client's next sequence when it starts.

**What is left.** A sibling that was running learns of a row within a sweep or so, and a repeat that reaches it sooner is signed. So the guide counts an order as called off only once it gets 402.
