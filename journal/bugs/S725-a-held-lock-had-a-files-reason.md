# S725. A held lock had the reason of a bad file

**Found by** a tester of the outboxes' import.

**Cause.** The command exited 4 for a locked outbox, but with the reason `file`, which tells a script that waiting will not help. The outside audit's script `sdks` failed on it three times in one run.

**Fix.** The reason is `timed_out`, as it is in the SDKs.

**Test.** `test_a_held_lock_is_no_failure_of_the_disk`, in `sdk/faults`.
