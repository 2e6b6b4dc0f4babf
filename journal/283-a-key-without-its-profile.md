# 283. V4: a rerun that could not find its profile called a settled payment failed

A sibling of G2.

**How it showed.** A payment under an idempotency key settled. The job ran again before the profile's volume was mounted, or in another folder, and exited
with 1, which tells a script that it may pay again.

**Cause.** An outbox that was not there counted as one in which the key was unused, even if the profile was not there either.

**Fix.** Without a profile, nothing is known of the key, and the status is 4.

**Tests.** `a_rerun_that_cannot_find_its_profile_does_not_call_an_earlier_payment_failed`. The test of a key without a profile now expects 4.

**Cost.** A first run without a profile also exits with 4.
