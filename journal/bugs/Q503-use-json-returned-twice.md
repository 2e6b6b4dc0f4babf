# Q503. With a lost key, the repeat of a settled return was told to use JSON

**Found by** a tester of the gateway.

**How it showed.** The bank did so, and the money went back twice.

**Cause.** One advice served every transaction that met a lost text.

**Fix.** The log has the return's key, so a repeat with the same `RtrId` and amount gets `ACSC`. Any other is told that it may have been carried out, and to check the events first.

**Test.** `a_lost_key_neither_swaps_two_legs_nor_hides_a_settled_return`.

**Cost.** With a lost key, another return with the same `RtrId`, payment and amount passes for a repeat.
