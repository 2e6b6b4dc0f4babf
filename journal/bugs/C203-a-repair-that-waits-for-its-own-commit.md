# C203. A node that a bare quorum needed never repaired its page

**Found** by a tester of the core. It was one commit ahead of its two sound peers, and nothing committed for 50 s.

**Cause.** Its peers refused to serve a state older than its log. It had the certificate that would have brought them level, but a start handed that over only with a state.

**Fix.** `Recovered::last_commit` has it with or without a state.

**Tests.** `rot_everywhere::a_node_without_a_state_tells_a_bare_quorum_of_the_commit_that_it_alone_has_logged`, in which salvage is cut off.

**Cost.** None.
