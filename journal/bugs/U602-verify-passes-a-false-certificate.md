# U602. `verify` passes a backup whose last certificate is false

**Found by** a tester of the operator's tools.

**How it showed.** A backup had a forged payment, under certificates with false signatures. `verify` called those positions unproved, and exited 0. The restored node refused to start.

**Cause.** A signature that fails was treated like a committee that is not known.

**Fix.** It is a problem if the committee of a folder's last commit is known and has not signed its certificate.

**Test.** `a_last_certificate_that_the_trusted_committee_has_not_signed_is_reported`.

**Cost.** None.
