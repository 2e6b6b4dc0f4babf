# I901. A second payment under a UETR was delivered although its commit had failed

**Found by** a tester of the gateway's events, before any release had it.

**Cause.** The inbox gives a second payment under one UETR [only once it is stored](../2802-events-from-memory.md), since another site learns from the store that the UETR fits two. The wait also ended, with no error, when the commit failed and memory was given up.
So the bank was shown 5.00, and a lagging site could take its answer for a stranger's cent.

**Fix.** After the wait, the store's horizon is read, which fails while the store has less than memory had.

**Test.** `a_second_payment_under_a_uetr_is_not_delivered_while_the_store_refuses_it`.
