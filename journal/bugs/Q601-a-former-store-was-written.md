# Q601. A gateway wrote to its former store

**Found by** a tester of the gateway.

**How it showed.** With a login that could only read there, every new key got 503, while `/health` said 200.

**Cause.** To search the requests that the former store had read from the log, each order took its signing lock, which writes a row.

**Fix.** Nothing else writes that store, so it is read with no lock.

**Test.** `a_former_store_needs_no_right_to_write`.

**Cost.** None.
