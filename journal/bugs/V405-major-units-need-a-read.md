# V405. V74 remained for an amount such as `0.01`

**Found by** a tester of the fixes to trust and to `spare`.

**How it showed.** It exited 1 and signed nothing, where `1minor` paid.

**Cause.** Probably the currency's decimals, which must be read first. That was not traced.

**It is open,** as a case of V74, and has no test of its own. Unproved decimals could pay a wrong amount.
