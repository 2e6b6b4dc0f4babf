# V405. V74 remained for an amount such as `0.01`

**Found by** a tester of the fixes to trust and to `spare`.

**How it showed.** It exited 1 and signed nothing, where `1minor` paid.

**Cause.** The command first reads the payer's currency and its decimals. Those are state, for which too few endpoints vouch.

**It is open,** as a case of V74. Decimals never change in one history, but retired keys can sign a state with any decimals, and a payment would then be a hundred times too large. A copy that an earlier command had saved would help only a folder that had paid from that account before, and was not built.

So no fix is possible for a folder's first payment from an account. The amount that is signed depends on two facts that only the state has, and the client cannot tell a true state from a forged one. A request that stated its currency and decimals, for the ledger to check, would be a new operation.

**Test.** `a_payment_in_major_units_settles_while_most_endpoints_are_in_conflict` is expected to fail.
