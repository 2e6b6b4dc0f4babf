# G405. An enquiry made a later, settled payment read as `RJCT`

**Found by** a tester of the gateway's fixes. Release 02233261 did not have it.

**How it showed.** A bank rejected a payment and asked about it. It came again by another route and settled, and could then not be passed on.

**Cause.** The fix of Q408 ended the UETR, which looked like a rejected onward leg.

**Fix.** That fix is undone.

**Test.** `an_enquiry_changes_nothing_and_only_the_payments_own_callers_learn_of_its_rejection`.

**Cost.** None.
