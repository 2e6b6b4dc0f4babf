# S201. Python called an unchanged rerun a reuse of its key

**Found by** a tester of the command and the SDKs.

**How it showed.** After a lost receipt, the same `submit_once` raised `KeyReused`. The README said to use a new key, which paid twice.

**Cause.** The outbox compared the decoded operation, which has tuples, with the caller's, which had a list.

**Fix.** It compares the encodings. In every client, the error now says that the first request stands, and that a new key is only for another payment.

**Test.** `test_the_same_call_after_a_lost_receipt_gets_the_receipt` in `sdk/faults/test_outbox.py`.

**Cost.** None.
