# A208. `return` exited 1 with its proof in flight

**Found by** a tester who checked a record of calls against the promises.

**How it showed.** The quorum was lost while the proof was sent. The command exited 1 with no `reason`, and the proof then settled.

**Cause.** The error was flattened to text, so that the proof would not pass for the return.

**Fix.** The cause stays in the error. The status is 4, with the advice to run the same command again, and no `file` ([1761](../1761-the-exit-status-follows-from-what-was-sent.md)).

**Test.** `test_a_return_whose_proof_is_in_flight_is_unknown_and_can_be_run_again` in `sdk/faults/test_doubt.py`.

**Cost.** None.
