# G402. A payment that got `RJCT` was paid when its duplicate came

**Found by** a tester of the gateway's fixes. Release 02233261 did not have it.

**How it showed.** A caller with only a dollar account paid before the bank had listed that, and again afterwards.

**Cause.** With no settlement account in the currency, the fix of Q404 went by the others, and so did not end the UETR.

**Fix.** A rejection ends the UETR unless the paying account is known not to be the caller's.

**Test.** `a_payment_that_was_rejected_before_its_account_was_listed_stays_rejected`.

**Cost.** None.
