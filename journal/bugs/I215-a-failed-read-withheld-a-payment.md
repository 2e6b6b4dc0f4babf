# I215. A failed read of the ledger made the inbox withhold a good payment

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** A member listed an endpoint that clients cannot parse. In a halt, another bank's inbox gave a good pacs.008 as `withheld`, and moved its cursor past it.

**Cause.** The SDK failed the call with a usage error. The gateway made that into `Invalid`, and made every error but `Unavailable` into a flaw of the message.

**Fix.** This is the gateway's half. Every error of the SDK's is now `Unavailable`. An error becomes a flaw only where the code says so, which is only for an order that the caller gave. The inbox has no such place.
A second site could also have read a new account from a node that lagged, and found none. Reads about an event are now no older than the event.

**Test.** `a_read_that_the_client_could_not_make_is_no_verdict`.

**Cost.** None.
