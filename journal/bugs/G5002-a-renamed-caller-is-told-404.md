# G5002 and D5001. A renamed caller got 404, 204 and 402 for a key that it had paid (fixed)

**Found by** a tester of the gateway, and a reviewer of the design, in release 0.4.0.

**How it showed.** A caller was renamed with no `id`. Its repeat rightly got 409, but a look-up gave 404 and a `DELETE` 204. The repeat then got 402.

**Cause.** Only the vetting of an order asked about the callers that have left.

**Fix.** Every denial now passes `check_twins`, which looks the key up under each former caller, with a probe. The report named three answers. The 410 of a key that was called off, and the 400 or 404 of an order that can no longer be drafted, had the same flaw. Keys that were given up now put the 402 and the 410 in doubt too.

**Cost.** One more probe for each former caller that is not retired, on denials only.

**Test.** `a_renamed_caller_is_not_told_that_its_key_is_free_and_does_not_pay_a_bics_new_account`.
