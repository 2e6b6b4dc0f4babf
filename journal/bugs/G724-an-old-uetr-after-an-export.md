# G724. A UETR of 02233261 paid again after an export (fixed)

**Found by** a tester of the gateway's keys.

**How it shows.** A gateway of 02233261 paid a pacs.008 and lost its store. After the import, `give_up_keys` and an export, the same message placed a second hold. The guide also said that a key with no reference of its own is still found, which is false for a return.

**Cause.** The import gave such a request only the tag of its reference, though a payment's key follows from its UETR.

**Fix.** A hold that was placed with a UETR as its reference is imported under that payment's key too. The guide says which keys are found.

**Test.** `a_uetr_that_only_the_old_log_had_does_not_pay_again_after_an_export` fails without the fix.
