# L503. A client could not queue for a week after a thief's flood, even with a new key

**Found by** a tester, as a lead.

**How it showed.** On the ledger's table of notes, a client filled its share, and got a new key. The flood could then never settle, and yet the client had no room for one more payment. It was not run on real processes, where it takes some 200,000 requests.

**Cause.** [The fix of E208](E208-one-service-fills-the-queue.md) frees the slots of a client only while it stands revoked. A note did not say which key had signed it.

**Fix.** From protocol version 3, a slot ends with four bytes of that key, and gives way if its sender has another. This holds for approvals and pins too. What counts a payment's returns never gives way.

**Test.** `notes::tests::a_flood_gives_way_once_the_key_that_signed_it_is_replaced`.

**Cost.** A new note reads its sender's key. The four bytes were padding, so no reader changes.
