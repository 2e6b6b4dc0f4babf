# S501. An earlier release's key gives its receipt for another sealed text

**Found by** a developer who followed a tester's lead.

**How it showed.** A key had paid with the details "Alice", and its folder had no digest of them. The same payment with "Carol" got the first receipt. Nothing was paid twice.

**Cause.** Releases up to 02233261 kept no digest, and the sender cannot open its own seal. Only the length can be compared.

**Fix.** A key whose sealed text cannot be compared is unknown, as it is in a folder that has lost it. The error names the request whose receipt to read.

**Cost.** A true rerun of such a key is unknown too, since it looks just the same. That is why the bug had been left open. The text cannot be tested either, because the content key was random and was not kept.

**Test.** `test_an_earlier_releases_key_is_not_done_for_another_text_of_the_same_length`, in `sdk/faults`.
