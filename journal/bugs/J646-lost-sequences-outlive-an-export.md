# J646. A `lost_sequences` that was left in the settings paid sound orders again

**Found by** a tester of the gateway.

**How it showed.** The setting stayed in the file after an export, and the new network's store was then lost. Four orders, all of whose history was whole, were each paid again.

**Cause.** The gateway gave up a named run without asking for it. Sequences begin again after an export, so an old run is soon met.

**Fix.** A named run is read like any other. Only at a request that no endpoint has is the rest of the run given up.

**What is left** is [J662](J662-a-run-that-is-named-too-widely.md).

**Test.** `requests_that_are_named_as_lost_are_read_if_the_log_has_them`.

**Cost.** A store waits ten to twenty seconds, once, for each run that is really lost. An order costs no more.
