# G623. The page has no overview while a payment waits whose `Queue` entry is waived

**Found by** a tester of the gateway.

**How it shows.** `/treasury/overview` gives 503 to the callers of that payment's payer. Orders, events and balances go on.

**Cause.** The state has only a hash of a queued payment, so `Client::queued` reads the entry of each of the owner's, and fails if one is gone. The overview needs all its parts.

**Why it is open.** No fix was tried. The page would need a way to show one part as unknown. The fault ends when the payment expires, or when its sender cancels it.

**Test.** The expected failure `the_overview_is_shown_while_a_payment_waits_whose_queuing_was_waived`.
