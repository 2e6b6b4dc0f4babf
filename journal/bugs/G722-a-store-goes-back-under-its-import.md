# G722. An import missed keys if its store went back under it (fixed)

**Found by** a tester of the gateway's keys.

**How it shows.** A database goes back during the import, or between two of its attempts, to before it had read some old orders from the log. The import ends without their keys, and they pay again after an export. The test stands in for the failover with a trigger.

**Cause.** The import waited once for the log to be read, and then trusted what it scanned. A later attempt reused the first one's fence.

**Fix.** The import has the outbox fence if the store may have gone back, both before and after its scan. It scans again unless the last fence and the unread runs are as before.

**Test.** `an_import_begins_again_if_its_store_goes_back_under_it` fails without the fix.
