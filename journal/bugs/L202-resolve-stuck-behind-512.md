# L202. `queue resolve` settled nothing while 512 payments preceded their funding

- **Found by** a tester of the ledger. A payroll was queued from an empty account, and then its funding. Every run said that all 514 payments waited for funds, though two payers had the money.
- **Cause.** The resolver found a covered set, cut it to its oldest 512, found none of those covered without the rest, and took that for "no set exists". Rust, Python and Java had the same line.
- **Fix.** A set that is too long is no longer cut. A part is grown from seeds, each with the payments that fund it, and senders take turns at being the seed ([1820](../1820-senders-take-turns-in-the-resolver.md)).
- **Tests.** `resolving::payments_settle_though_more_than_a_request_holds_were_queued_before_their_funding`, and `a_ring_that_no_request_can_hold_stops_nobody_else` in each SDK.
- **Cost.** Two more sorts of the queue in a round that has over 512 covered payments.
