# B1053. A new network gave statements for the old one's days

**Found by** a tester of the scheme ([3150](../3150-testing-the-scheme.md)).

**Cause.** A day's balances are worked back from the present one. For a day before the network began, that gave a statement with the right sequence number, no lines and the export's balance. A bank that lacked yesterday's statement after a disaster would have booked it.

**Fix.** A network with a predecessor answers 404 for a day that ended before its first, which the log's first entry names. If no endpoint has that entry any more, the gateway cannot tell, and answers as before.

**Test.** `a_network_that_replaces_another_gives_nothing_for_the_days_before_it_began`.
