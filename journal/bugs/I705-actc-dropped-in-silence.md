# I705. FedNow's acceptance was dropped in silence

**Found by** a tester who tried other schemes' messages.

**How it showed.** `ACTC` got `ACSP` with no reason, and the payment expired.

**Cause.** A status with no effect got the same answer as an enquiry.

**Fix.** The answer says why a status had no effect. With `accept_with_actc`, `ACTC` accepts.

**Test.** `a_status_that_has_no_effect_says_so_and_none_can_contradict_the_ledger` and `the_settings_let_actc_accept_and_name_this_ledger`.
