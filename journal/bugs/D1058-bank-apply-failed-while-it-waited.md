# D1058. `epochal bank apply` failed while it only had to wait for its node

**Found** by a tester of deployment. It exited 1 until a running node had loaded the gateways' credential, which is for as long as `gateway.json` has not been carried to it.

**Cause.** Only a node that did not answer counted as something to wait for.

**Fix.** So does one that does not know the credential.

**Test.** `bank::keys_can_be_replaced_and_no_step_brings_back_one_that_was_revoked`.
