# G401. A rejected payment read as pending for a caller that may not pay

**Found by** a tester of the gateway's fixes. Release 02233261 did not have it.

**How it showed.** Each enquiry of a read-only caller got `PDNG RC01`.

**Cause.** The fix of Q408 gave that to whoever could not end the UETR.

**Fix.** That fix is undone.

**Test.** `an_enquiry_changes_nothing_and_only_the_payments_own_callers_learn_of_its_rejection`.

**Cost.** None.
