# K5003. A signed file paid a key again before the import

**Found by** a reader of the known bugs, and shown by a tester of the clients. It broke P53.

**Cause.** `submit` sent any file with a tag at once. But 0.3.0 signs a tag without knowing whether the key has paid with none.

**Fix.** `submit` sends a keyed file only if the network never needed an import, or its own outbox knows that the ledger has every key whole, or the file says that it was signed after the import. Any other may only fetch a receipt.

**Why the file has a mark.** To ask the ledger takes the sender's signing key, which a reviewer may not have. The mark is written only on a network that needs an import, since 0.4.0 refuses a field that it does not know.

**What is left.** An SDK's plain `submit` sends whatever bytes it is given, as a node would take them from anyone.

**Cost.** One or two more reads for `--sign-to` under a key, and for `submit` in a folder with no outbox.

**Test.** `test_a_signed_file_waits_for_the_import`.
