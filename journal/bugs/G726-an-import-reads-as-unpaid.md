# G726. After an export, the advice for an imported key led to a second payment (fixed)

**Found by** a tester of the outboxes' import.

**How it shows.** A key is imported, and the network is then exported. The key's 409 names a sequence of the old log, and says to use a new key if that shows no payment. The sequence is the import's, which the ledger refused, although the order was paid.

**Cause.** An export keeps only the sequence of a tag's first use.

**Fix.** The answer and the guide say how to know an import, and which sequence it stands for.

**Test.** `assert_only_new_keys_pay`, in the tests of the gateway's import, demands those words.
