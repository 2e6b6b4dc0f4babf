# G5018. One rotten bit stopped the events, and then the gateway at every start (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** `/v1/events` gave 503 at one cursor, through restarts. Once the store compacted that table, the gateway exited within two seconds of each start.

**Cause.** A start checked only the commits' links, and a checksum that failed later was just an error.

**Fix.** A read of the events that meets damage, or a commit of them that fails, leaves a note in the folder and stops the gateway. The next start reads them all. If that fails it sets them aside, and copies them from the ledger again.

**Cost.** One restart, which reads all the events. Setting them aside with no restart was not tried.

**Test.** `a_rotten_bit_among_the_events_has_the_next_start_set_them_aside`.
