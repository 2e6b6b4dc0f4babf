# S726. A waiting request could not be voided after the import

**Found by** a tester of the outboxes' import.

**Cause.** The import takes a waiting request's sequence and leaves its key free. `void` of that sequence then failed, and the next run signed the order again. A payroll's part has no key that its user knows, so nothing could stop it.

**Fix.** `void` calls the key off if the import has taken the sequence.

**Test.** `test_a_void_by_sequence_calls_off_a_key_that_waited_through_the_import`, in `sdk/faults`.
