# R5008. One moment at the limit of threads ended a client

**Found by** a tester who tried other projects' bug reports.

**How it showed.** After 13 s idle, one call was made while no thread could be started. The client panicked, and failed every later call.

**Cause.** Tokio ends a thread for blocking work after 10 s idle, and panics if it has none and can start none.

**Fix.** The SDKs' core starts one such thread at once, and keeps them all.

**Cost.** A client holds as many idle threads as it once needed together, until it is closed.

**Test.** `test_a_client_pays_while_no_thread_can_be_started`.
