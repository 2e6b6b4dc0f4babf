# L5009. One rebuilding validator turned a paid key into 409 (fixed)

**Found by** a tester of the limits, in release 0.4.0.

**How it showed.** The repeat of a paid order got 409, whose text spoke of a new key, while three validators had its entry.

**Cause.** That of [L5008](L5008-a-rebuilding-validator-calls-an-order-off.md).

**Fix.** An entry counts as lost only if the ledger proves a waiver, and enough nodes to vouch are whole and lack it. Otherwise the answer is 503. The import and the roll of callers read entries through the same function, and so wait too.

**Cost.** None.

**Test.** `an_entry_that_is_missing_and_not_waived_calls_no_order_off_and_puts_no_key_in_doubt`.

**What failed.** The first fix asked only for the waiver. In a network that had any, one rebuilding validator was still believed.
