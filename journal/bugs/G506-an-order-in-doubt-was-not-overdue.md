# G506. A stored order that waited for its caller's word was not overdue

**Found by** a tester of the gateway, as a lead.

**How it showed.** `epochal_gateway_overdue_orders` was 0, so no alert told of it.

**Cause.** The gauge counted pending sequences, and such an order has lost its own.

**Fix.** The store lists these orders, and the gauge counts them too.

**Test.** `an_old_pending_order_that_may_have_been_called_off_is_kept_and_waits_for_its_callers_word`.

**Cost.** One more scan a second, which is empty as a rule.
