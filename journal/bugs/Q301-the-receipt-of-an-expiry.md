# Q301. The true receipt of a hold's expiry was not verified after a close

**Found by** a tester of the SDKs. `receipt verify` gave it a forgery's exit status.

**Cause.** An old entry was looked up again only by its sender and sequence, and the ledger's own entries have none.

**Fix.** Those are looked up by position, with `Client::receipt_at`.

**Test.** `test_the_receipt_of_a_holds_expiry_verifies_after_a_close` in `sdk/faults/test_trust.py`. It also tries a forged one.

**Cost.** That lookup needs a credential that may read the log.
