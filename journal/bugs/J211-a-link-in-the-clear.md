# J211. `PGSSLMODE` was ignored, and the link was in the clear

**Found by** a tester of what the gateway assumes of its databases.

**How it showed.** With `PGSSLMODE=verify-full` the gateway paid through a server that had no TLS.

**Cause.** The driver reads no variable, knows no `verify-full`, and only prefers TLS by default.

**Fix.** The gateway reads the mode itself, from the URL or the variable. With neither, it demands TLS of any host but this machine.

**Test.** `tls_is_demanded_off_loopback_and_wherever_the_url_or_the_environment_asks_for_it`, and `a_gateway_waits_for_its_database_and_not_for_one_that_lacks_tls`.

**Cost.** A URL that named a remote server with no TLS must now say `sslmode=disable`.
