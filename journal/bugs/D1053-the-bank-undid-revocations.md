# D1053. `epochal bank` undid revocations

**Found** by a tester of deployment. After `epochal credential gateway --revoke`, the next step listed the credential again, which `bank run` does within a minute. With `--operator-key`, an old copy of `keys` listed a retired encryption key again.

**Cause.** A step could not tell what was never granted from what was taken away.

**Fix.** Each home notes in `granted.txt` what it has seen in force, and waits for another in place of one that is gone. A new home has no such notes, which was [M1103](M1103-a-new-gateway-undid-revocations.md).

**Test.** `bank::keys_can_be_replaced_and_no_step_brings_back_one_that_was_revoked`.
