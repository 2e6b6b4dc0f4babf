# S501. An earlier release's key gives its receipt for another sealed text

**Found by** a developer who followed a tester's lead.

**How it showed.** A key had paid with the details "Alice", and its folder had no digest of them. The same payment with "Carol" got the first receipt. Nothing was paid twice.

**Cause.** Releases up to 02233261 kept no digest, and the sender cannot open its own seal. Only the length can be compared.

**It is open, and no rule can close it.** A true rerun looks just the same to the outbox. To doubt one is to doubt the other, and those keys must still give their receipts.

Nor can the text be tested: the content key was random and was not kept, so the folder has only what the log shows to all, from which the seal hides the text.

**An attempt.** To doubt every such key was built in Python. It passed the marked test, and a true rerun was then unknown too.

**Test.** `test_an_earlier_releases_key_is_not_done_for_another_text_of_the_same_length`, in `sdk/faults`, is expected to fail.
