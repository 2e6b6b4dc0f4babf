# S447. A key that a host on 02233261 has paid is paid again

**Found by** a tester of idempotency keys.

**How it showed.** During a rolling upgrade, two hosts paid one key, one after the other.

**Cause.** An outbox doubted a like payment only if that was older than its folder.

**What failed.** 02233261 signed a keyed payment with a reference of its own just as one with no key. So one log can need opposite answers, and each rule of likeness failed some sound program ([2400](../2400-which-like-payments-are-doubted.md)).

**Fix.** It is closed by an upgrade step ([2510](../2510-import-old-keys-once.md)). No key is taken until every folder is imported, and the import bars 02233261 from the folders that it reads. The ledger cannot recognise that release's requests, so a host whose folder is left out must be stopped, or shut out by a new signing key.

**Test.** In `sdk/faults`, `test_an_old_key_gives_its_receipt_on_every_host_and_a_like_payment_is_made` and `test_an_import_bars_releases_that_sign_no_tag_from_the_folder`.
