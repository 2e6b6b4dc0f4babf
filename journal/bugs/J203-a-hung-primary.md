# J203. A gateway never left a database host that hung

**Found by** a tester of what the gateway assumes of its databases.

**How it showed.** With the first host of the URL stopped and the second promoted, the gateway gave 503 for good, and could not be started.

**Cause.** The driver's timeout covers only the TCP connection, and each attempt began with the same host.

**Fix.** The gateway logs in at each host in turn, with three seconds for each, and begins with the one that last worked. A failed read empties the pool.

**Test.** `a_host_that_hangs_is_passed_over`.
