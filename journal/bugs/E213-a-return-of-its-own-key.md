# E213. A keyed return exited 1 for its own return

**Found by** a tester who followed up the other testers' leads.

**How it showed.** Of three overlapping runs, one said `already_returned`, and advised returning more.

**Cause.** It looked in the outbox before it searched the log, and not afterwards.

**Fix.** It looks for its key again before it gives up.

**Test.** `test_every_run_of_one_keyed_return_gets_its_receipt` in `sdk/faults/test_doubt.py`.

**Cost.** None.
