# G316. After an upgrade, one call-off stranded the pending orders before it

**Found by** a tester of the gateway's fixes.

**How it showed.** Three orders were pending at the upgrade, and the last had been voided. The first two were never sent, and got 409.

**Cause.** [The migration to tags](../1720-tags-in-the-gateways-requests.md) brought this. It read the void as a stray with no key, which may have called off any earlier order.

**Fix.** An entry at the sequence of a stored order is no stray if it is that order, or a void.

**Test.** `the_void_of_an_old_pending_order_casts_no_doubt_on_those_before_it`.
