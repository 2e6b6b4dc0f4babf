# 1820. Senders take turns in the resolver

Queuing is free and reserves nothing, so the resolver's input is hostile. L202 and L212 were two ways in which one sender's payments kept everyone's waiting.

**A covered set that is too long.** The report proposed to cut it, and add back whatever fits. That settles a payment whose payer has the money, but no gridlock: 600 payments from A to B followed by 600 back would still stop two other banks' cycle.
So a part is grown instead. It takes a seed, and while an account is short, that account's smallest credit that ends the shortfall, or else its largest. In a covered set there always is one. A seed that needs over 512 payments is dropped, with its payer's larger ones, so a payer fails at most twice.
Seeds go in turns by sender, smallest first. Going by amount alone would have let a flood of zeros go first.

**Dead payments.** Freezes, closings and keys can be known beforehand. Approvals and allowances can too, but only by copying the ledger's rules into three SDKs, where they would drift.
So one rule covers every other cause: the sender of a refused payment has had a turn, and the search begins with those who have had the fewest. A sender then costs the others one refused set, however much it has queued. A deal counts as a turn, since it takes a request of its own.

A refusal for funds names nobody. The first draft put every second sender back, and forgot nothing, which need not end. A set that is refused twice now loses its last payment.

The search is still a heuristic. It may miss a gridlock, but it is never empty while some payer can afford a payment alone.
