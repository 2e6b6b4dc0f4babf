# Q307. A site whose validator lagged withheld a good payment

**Found by.** A tester of the clients and the gateway.

**How it showed.** Of two sites on one database, one gave a pacs.008, and the other gave it as `withheld`, since its node had yet to see the payer's account.

**Cause.** The account was read at a position before the event, and its absence became a flaw of the message.

**Fix.** That of [I215](I215-a-failed-read-withheld-a-payment.md): no error becomes a verdict in the inbox, and reads about an event are no older than it.

**Test.** `no_error_is_a_verdict_by_itself`. The tester's script waited for a message from a site that stays cut off, so its copy also takes HTTP 503.

**Cost.** None.
