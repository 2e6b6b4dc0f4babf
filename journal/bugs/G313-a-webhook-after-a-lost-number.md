# G313. A webhook with an old `after` delivered nothing once the store was lost

**Found by** a tester of the gateway's fixes.

**How it showed.** Nothing came, not even new payments, while `/health` said 200.

**Cause.** [The new cursors](../1801-a-cursor-is-a-place.md) brought this. A new store refuses an old number, and the webhook began with it again each time.

**Fix.** The gateway does not start with such a setting, and says what to put there. Delivering from the start would give the receiver what it had asked to skip. Stored progress that is a lost number does begin again.

**Test.** `a_gateway_does_not_start_with_a_webhook_after_a_number_that_its_store_lacks`.
