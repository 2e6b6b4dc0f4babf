# S421. Python wrote no trust file until an epoch had closed

**Found by** a scenario that was written for K214. The client had seen its only endpoint move, and then could not start. The command and Java could.

**Cause.** Python saved its trust only when that changed. Until then each start searched the profile's own endpoints for the digest.

**Fix.** Trust that has no file counts as unsaved, so the first poll writes it.

**Test.** `test_half_of_the_stake_does_not_stand_in_for_an_endpoint` in `sdk/faults/test_vouching.py`, at its second payment.

**Cost.** One write, in a profile's first use.
