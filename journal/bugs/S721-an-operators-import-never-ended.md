# S721. An operator's import never ended

**Found by** a tester of the outboxes' import.

**Cause.** The import tied each old key to its sequence with a `Reject`, which only a client may sign. For an operator, a governor or a recovery key with one old key it exited 4 at every run, so that sender could never use a key again. Every bank that joined by `validator enrol` has such a key. The refusal also named an import that would have been the profile's client's.

**Fix.** Such a sender sends a late request that it may sign, and the deadline names the sequence. All three clients follow it, and their refusal names the sender.

**Test.** `test_the_old_keys_of_an_operator_a_governor_and_a_recovery_key_are_imported`, in `sdk/faults`.
