# R507. `void` called off another key than the one that it was meant for

**Found by** a tester of the fixes to payrolls and to `verify`.

**How it showed.** It exited 0, and the key then paid, in 12 of 24 tries with a kill at just the right moment.

**Cause.** A kill between storing a request and reserving its sequence gives the next key the same sequence. `void` took the first of the two that it found.

**Fix.** It ends every key that is stored under that sequence. The SDKs have no call that finds a key by its sequence.

**Test.** `test_a_void_calls_off_every_key_that_was_signed_under_its_sequence`, in `sdk/faults`.

**Cost.** `void` always reads the whole outbox.
