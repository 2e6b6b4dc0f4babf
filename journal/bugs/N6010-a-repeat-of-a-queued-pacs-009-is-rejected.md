# N6010. The repeat of a queued pacs.009 gets `RJCT`, and the payment then settles (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks P165, and the rule that a repeat gets the present status.

**Harm.** Tier 1. The bank is told that its payment was rejected, and it is then made. The status names no UETR.

**Steps.**

1. Start two banks. A sends B a pacs.009 of 6,000.00 with `?rtgs=true` and no `InstgAgt`. It waits in the queue.
2. The governors give A a new BIC with `governor set-bic`. Or, if the payer is a participant that A sponsors, they run `governor drop-participant`. Wait 2 s.
3. Send the same bytes again. They get `RJCT` `AM05`, which says that another payment has this UETR.
4. Pay the payer's account 2,000.00, and run `queue resolve`. The payment settles.

**Control.** Leave out step 2. A pacs.009 that is a hold gets its true status either way.

**Cause, by reading.** In `Sender::pay` (gateway/src/iso/sending.rs), `hold_for` fills `InstgAgt` with today's BIC. `was_queued` (iso/rtgs.rs) then compares that altered message with the sealed one.

**Proposed fix, not built.** Compare the message as it came, or fill in the agents of the time when it was queued.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
