# G1103. No message ends a pacs.009 that expires or is cancelled in the queue (open)

**Found by** [a tester of the gateway](../3110-testing-the-gateway-and-the-treasury.md).

**How it shows.** A pacs.009 with `?rtgs=true` gets `PDNG`, and waits. If it settles, both inboxes get a pacs.002. If it expires or is cancelled, the payer's gets nothing. No money has moved, and a repeat or a pacs.028 gets `RJCT`.

**Cause.** Each message of the inbox follows from an event, and has that event's place in the log as its cursor. That is why every gateway gives the same messages after any restore. Queuing and cancelling move no money, so they are in no feed, and an expiry has no entry at all.

**Why it is open.** A message that the gateway made from its own store would be lost with that store, and would have no cursor. The sound fix is a rule of the ledger that gives a queued payment's end a line in its payer's feed, as a hold's expiry has. That changes what every statement proves.

**Test.** `the_payer_of_a_pacs_009_that_is_cancelled_in_the_queue_gets_a_pacs_002`, which is expected to fail.
