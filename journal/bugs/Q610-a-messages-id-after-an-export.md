# Q610. After an export, nothing was found under a message's id

**Found by** a tester of the gateway.

**How it showed.** The page's search gave no rows, and called that complete. A receipt under that id got 400.

**Cause.** The fix of [J501](J501-ids-repeat-after-an-export.md) made those ids longer, and only ISO 20022 read the new form.

**Fix.** The search, receipts and returns read it too.

**Test.** `no_delivery_has_the_id_of_an_earlier_networks`.

**Cost.** None.
