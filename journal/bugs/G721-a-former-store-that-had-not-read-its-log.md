# G721. A key paid again if its former store had not read the old log (fixed)

**Found by** a tester of the gateway's keys.

**How it shows.** A gateway of 486dc0ef lost its store after 3,000 payments, and was killed while its next store read them from the log. The network was exported. The import took that store as whole, and the last key paid again. So it did with a store that had never been used.

**Cause.** The import looked at the unread runs of its own store only.

**Fix.** It reads each former store's counter too. Unread runs, or a counter of 0, go on the list that the operator must give up. That narrows [G705](G705-an-old-key-in-no-store.md) to a copy which shows no sign of being behind.

**Test.** `a_former_store_that_had_not_read_its_log_stops_the_import` fails without the fix.
