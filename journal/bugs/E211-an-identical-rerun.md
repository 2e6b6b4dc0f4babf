# E211. The very same keyed command was told that its key was reused

**Found by** a tester who followed up the other testers' leads.

**How it showed.** `member add-credential --expires 90days` and `governor close` exited 1 when they were run again.

**Cause.** The operation held the clock's time or the present epoch.

**Fix.** If the stored request differs only in a value that the command filled in itself, and has the earlier one, the stored request counts.

**Test.** `test_a_keyed_command_with_a_duration_gets_its_first_receipt` in `sdk/faults/test_doubt.py`. The motion has the test after it.

**Cost.** A longer duration under the same key cannot be told from a later rerun, so it gets the first receipt, as a later deadline does.
