# G702. An order that waited for its caller's word could be ended only by paying it

**Found by** a tester of the gateway.

**How it showed.** An order of 02233261 was pending at the upgrade, and a later request with no key might have repeated it or called it off. It counted as overdue until its caller gave `?new=true`, which paid it.

**Cause.** The gateway had no final answer for an order whose outcome cannot be known.

**Fix.** [The import](../2501-importing-a-gateways-old-keys.md) uses up that key's tag. The order gets 409 for good, from any store, and is not overdue. A caller who finds that it was not paid uses a new key.

**Test.** `an_old_pending_order_that_may_have_been_called_off_ends_with_409_and_is_never_paid`.
