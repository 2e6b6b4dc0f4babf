# Q608. One damaged order stopped a migrated store that had strays

**Found by** a tester of the gateway.

**How it showed.** After the upgrade every new key got 503, and the store's old call-offs never reached the log.

**Cause.** The search for the sequences that the store had signed failed at that row each time. The fix of [G507](G507-one-bad-order-held-the-call-offs.md) had mended only the other pass over the orders.

**Fix.** It passes over the row, whose request is then read from the log as a stray.

**Test.** `a_damaged_order_of_format_1_keeps_no_later_call_off_from_the_log` now has a store with strays too.

**Cost.** None.
