# J502. After an export, a withheld payment's hold was not rejected

**Found by** a tester of the fix of [A501](A501-a-gateways-keys-after-an-export.md), which caused it.

**How it showed.** The payer's money stayed held, if the old network had withheld a hold with the same number.

**Cause.** The rejection's key is made from the hold's number, so the former store had it, and it was in doubt.

**Fix.** Former stores are not asked about such keys, just as for acceptances.

**Test.** `a_false_hold_is_rejected_though_an_earlier_networks_had_its_number`.

**Cost.** None.
