# V403. Two new certificates stopped a profile while every node was up

**Found by** a tester of the fixes to trust and to `spare`.

**How it showed.** Three of five banks listed its credential, and two of them changed their certificates. Release 02233261 went on.

**Cause.** Since the fix of K214, two thirds of the committee must stand in for departed endpoints, and the other banks refuse the token.

**It is open,** as a case of K215, and has no test of its own. To leave out those who refuse would bring K214 back. Listing the credential on the ledger avoids it.
