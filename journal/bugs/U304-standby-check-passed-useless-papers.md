# U304. `standby check` passed papers that could not work

**Found** by a tester of the operator's tools. It passed after a promotion was taken back, after the standby's certificate was replaced, and with a dead cosigner while a promotion waited.

**Cause.** A request on the log counted as in force. The papers' endpoint was never compared with the home's. The cosigner was tested only until the promotion was sent.

**Fix.** Papers are spent if a logged request was refused or has been undone. If the certificates differ, a handshake decides whether the listed ones accept the node, since a test of equality would refuse a renewal under a listed issuer. The cosigner is tested until the key has moved. `promote` makes the same checks.

**Tests.** In `onboarding::second_site`, `papers_are_refused_while_their_certificate_does_not_accept_the_standbys` and `a_waiting_promotion_needs_its_cosigner_and_its_papers_are_spent_once_it_is_taken_back`.

**Cost.** A standby whose certificate the papers do not accept cannot be promoted with them.
