# X5008. A key with an escape in its header was another key (fixed)

**Found by** a tester of what the code assumes of others' standards, in release 0.4.0.

**How it showed.** The header `"ops\\17"` paid. The key `ops\17` then got 404, and paid again in a batch.

**Cause.** The gateway dropped the quotes of RFC 8941, and kept its escapes.

**Fix.** A backslash between quotes takes no new order, and gets 400. It still finds the order that release 0.4.0 took under it. A key with a backslash or a quote also has its escaped form as a twin, as a renamed caller's key has. So it gets 409 where that form has paid.

**Cost.** One more question for an order whose key has one of those two characters. A program that sends new keys with escapes must drop the quotes.

**Test.** `a_key_that_is_spelled_in_another_way_is_neither_denied_nor_paid_again`.

**What would have failed.** Undoing the escapes changes the tag of a used key. Asking under the old form first does not mend that while a gateway of 0.4.0 still runs beside this one. A plain 400 for every such header would tell the repeat of a paid order that it was not sent.
