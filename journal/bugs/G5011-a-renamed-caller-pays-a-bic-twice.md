# G5011. A renamed caller paid a BIC twice (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** The payee's bank listed another settlement account, and the caller was renamed with no `id`. Its repeat was paid.

**Cause.** Likeness compared the account to which the BIC leads now with the one in the log.

**Fix.** An order to a BIC is like one to any account that the BIC may have reached. Dropping the test of likeness would give 409 to two callers that both count from 1.

**Cost.** None, unless a former caller has used the key.

**Test.** `a_renamed_caller_is_not_told_that_its_key_is_free_and_does_not_pay_a_bics_new_account`.
