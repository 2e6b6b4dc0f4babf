# U306. The trust of a home from before a waived checkpoint cannot be renewed

**Found** by a tester of the operator's tools. The restored node stays `recovering`, and `trust renew --home` fails.

**Cause.** A renewal demands every checkpoint from the home's pinned one to the digest, to tell whether the home followed that history.

**Fix.** If no endpoint serves those checkpoints, and every endpoint that answers reports a waiver, the renewal goes on with the ones after it.
A home that has reached one of them is judged as ever. An older one can be neither confirmed nor ruled out, so it is treated as one that went astray: its data is set aside, and `Safety::overrule` erases its keys.

That is no new rule for keys, so `spec/` is unchanged. Either the home did go astray, which is the case that the rule was made for, or it gives up keys that it could have kept.

The first design wanted the waiver proved under the digest. No call proves that part of the state. So a liar can cost a node a state sync if no honest endpoint answers, though nothing is deleted.
The first version demanded an answer from every endpoint. The bug's script showed that one of them is the stopped node itself.

**Tests.** `waived_trust::the_trust_of_a_home_is_renewed_across_a_waived_checkpoint`, and `a_home_that_has_passed_the_waived_checkpoint_keeps_its_data_and_its_keys`.

**Cost.** Such a renewal first waits for one timeout, and one more for each endpoint that is down.
