# Q502. With a lost key, an enquiry about one leg got the status of the other

**Found by** a tester of the gateway.

**How it showed.** A pacs.028 with the id of a settled leg got the `RJCT` of the onward leg.

**Cause.** Since [G407](G407-lost-keys-still-stopped-returns.md), a payment whose text is lost fits any ids.

**Fix.** Ids that may fit either leg get `PDNG` with `RC01`, as they do if the onward leg was never placed.

**Test.** `a_lost_key_neither_swaps_two_legs_nor_hides_a_settled_return`.

**Cost.** Such an enquiry must name the bank or the message.
