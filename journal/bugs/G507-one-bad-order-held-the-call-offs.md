# G507. One damaged order kept every later call-off of 02233261 from the log

**Found by** a tester of the gateway, as a lead.

**How it showed.** After the migration, a call-off stayed in the store alone.

**Cause.** The pass over the orders began again at its first error.

**Fix.** It passes over an order that cannot be read, with a warning, and tries all the others before it repeats any that failed.

**Test.** `a_damaged_order_of_format_1_keeps_no_later_call_off_from_the_log`.

**Cost.** None.
