# G623. The page has no overview while a payment waits whose `Queue` entry is waived

**Found by** a tester of the gateway.

**How it shows.** `/treasury/overview` gives 503 to the callers of that payment's payer. Orders, events and balances go on.

**Cause.** The state has only a hash of a queued payment, so `Client::queued` reads the entry of each of the owner's, and fails if one is gone. The overview needs all its parts.

**Fix.** If the queue cannot be read, the overview gives it with no count and with the reason, and the page shows it as unknown. The overview takes the ten seconds for which the entry is sought.

**Test.** `the_overview_is_shown_while_a_payment_waits_whose_queuing_was_waived` was marked, and now also checks that part.
