# G403. A caller learnt of another's payment by guessing the code of its rejection

**Found by** a tester of the gateway's fixes. Release 02233261 did not have it.

**How it showed.** The right code got the status and the line, and the others `NOOR`.

**Cause.** The fix of Q410 looked up any message for any caller, and a rejection may have no words but its code.

**Fix.** A rejection is not looked up, since its repeat gets `RJCT` either way, and nothing is for a read-only caller. A recall has an id that its sender chose.

**Test.** `an_enquiry_changes_nothing_and_only_the_payments_own_callers_learn_of_its_rejection`.

**Cost.** None.
