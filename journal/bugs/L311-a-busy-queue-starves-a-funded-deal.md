# L311. While another bank kept queuing, the resolver let funded deals expire

- **Found by** a tester of the ledger's fixes. At 200 new payments a second, `queue resolve` settled one of two funded deals, and then only the new payments until the other had expired.
- **Cause.** [Turns](../1820-senders-take-turns-in-the-resolver.md) were counts that never fell, and lone payments cost none. A sender with one turn waited for a round in which nobody else had anything funded.
- **Fix.** In all three SDKs, a turn sends a sender to the back of a line, and the line is dissolved whenever lone payments settle. Lowering each count by one was proposed, but a sender of a thousand deals would then wait a thousand rounds for a newcomer.
- **Test.** `a_sender_of_many_deals_waits_one_round_for_a_busy_newcomer`, in each SDK.
- **Cost.** A sender of dead payments can cost one refused set for each set of lone payments that settles, and not only one in all.
