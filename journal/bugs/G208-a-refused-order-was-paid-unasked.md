# G208. An order that got 402 was paid after a restore, with no call

**Found by.** A tester of the gateway.

**How it showed.** The backup had the order as pending under a fenced sequence, and the sweep signed it again.

**Cause.** The store kept one stray of each trace, and preferred an older payment to the order's own refusal.

**Fix.** Every request carries a tag of its key, by which a forgotten order is found ([1720](../1720-tags-in-the-gateways-requests.md)). Every stray is kept.

**Test.** `gateway::forgetting::an_order_that_waited_beside_the_commands_like_payment_gets_an_outcome_which_a_backup_cannot_change`.
The tester's script demanded a 409 on its way, which a tagged order no longer gets. A copy without that line shows the bug in 02233261, and passes now.

**Cost.** Nothing beyond the tags.
