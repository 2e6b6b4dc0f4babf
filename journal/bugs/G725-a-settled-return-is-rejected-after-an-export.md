# G725. A settled return got RJCT after an export (fixed)

**Found by** a tester of the gateway's keys.

**How it shows.** A gateway of 486dc0ef settled a pacs.004 with the method `INDA`. After the upgrade and an export, the same message got `RJCT AG03`, on which a bank would return the money in another way.

**Cause.** The return's key was known to be in doubt, and the objection to its method was given all the same.

**Fix.** The doubt goes first, as it does for a payment, so the answer is `PDNG`.

**Test.** `a_repeated_payment_of_an_earlier_network_is_pending_and_says_where_to_look` fails without the fix.
