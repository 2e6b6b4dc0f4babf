# S5005. Two of Java's keys counted as one

**Found by** a tester of the clients. It broke P53.

**How it showed.** Keys that were cut in the middle of a rare character all got one receipt.

**Cause.** Java's UTF-8 encoder writes `?` for half a character.

**Fix.** An outbox refuses such a key. It says *unknown* and not *malformed*, since an earlier release may have paid the key with its `?`, and it names that form.

**Cost.** A program with such keys must cut them elsewhere.

**Test.** `NativeTest.keysWithHalfACharacterDoNotCountAsOne`.
