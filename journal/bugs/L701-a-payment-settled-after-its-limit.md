# L701. A payment settled long after its time limit

**Found by** a tester who ran a clearing house from the documents.

**How it showed.** In a halt, a pacs.008 with `expires_in=5` and a `RjctTm` settled 25 s after it was sent. Its payer would by then have refunded the customer. A payment that was dated for a later day settled at once.

**Cause.** The gateway checked the form of a message's times and ignored them. It gave the request no deadline, and a hold's seconds count from its commit.

**Fix.** The limit follows from the message, and is both the request's deadline and the hold's end. A payment or a return whose date or `FrTm` has not come is refused. See [2540](../2540-a-time-limit-is-a-moment.md).

**Tests.** `gateway::limits::no_payment_settles_after_its_time_limit_through_a_halt`, the same under version 3, and the ledger's `payees::a_hold_until_its_deadline_ends_then_however_late_it_is_placed`. `bench/day` holds every hold and acceptance against its limit.
