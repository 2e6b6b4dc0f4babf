# K238. A first call in an outage blamed a right digest

**Found by** a check from outside. With every node down, the command said `unknown_digest` at once.

**Cause.** Rust's search ended with that error even if nobody had answered. Python and Java already time out.

**Fix.** It takes as many endpoints as vouch for an answer, each caught up and without the checkpoint. Anything less is `Error::Unknown`, and the command searches again until its timeout.

**Test.** `test_a_digest_is_blamed_only_by_endpoints_that_answer` in `sdk/faults/test_trust.py`.

**Cost.** A wrong digest in an outage or a halt takes the whole timeout, and is `timed_out`. An endpoint that lacks the digest is asked one more question.
