# Q409. Rows that were put back in SQL let a key pay twice

**Found by** a tester of the gateway.

**How it showed.** Only the rows that differed from a backup were restored, under two running sites. The idle one signed on from the old counter.

**Cause.** A site learnt that the store had gone back from a broken connection, a new identity row, or a counter below one that it had seen. Here it had none of those.

**Fix.** Each signing transaction writes its own number into a row. PostgreSQL records which transaction wrote a row, so one that was put back shows. Whoever finds that writes the identity anew, and every site fences. Watching the counter would have left a window of a second.

**Test.** `an_idle_site_notices_that_single_rows_were_put_back`.

**Cost.** Two more statements in each signing transaction, and no more round trips.
