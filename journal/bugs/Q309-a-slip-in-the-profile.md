# Q309. A slip in the gateway's profile turned the repeat of a settled payment into `RJCT`

**Found by.** A tester of the clients and the gateway.

**How it showed.** The profile's second endpoint lacked `http://`. While the first validator was paused, the repeat of a settled pacs.008 got `RJCT`.

**Cause.** The SDK's usage error became `Invalid`, and that became a flaw of the transaction.

**Fix.** That of [I215](I215-a-failed-read-withheld-a-payment.md): every error of the SDK's is `Unavailable`, so the repeat gets `PDNG`.

**Test.** `a_read_that_the_client_could_not_make_is_no_verdict` and `no_error_is_a_verdict_by_itself`.

**Cost.** None.
