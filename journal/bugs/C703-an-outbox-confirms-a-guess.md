# C703. An outbox confirmed a guess of sealed details

**Found by** a reader of the documents. It broke P69, and came with 486dc0ef.

**How it showed.** Whoever got a copy of a bank's outbox, such as a backup, could test a guess of a payment's whole sealed text.

**Cause.** A repeat of a key must be told from another payment with another text. No two seals are alike, and the sender may be unable to open its own, so the outbox kept a plain hash of the text.

**Fix.** The digest is encrypted under a secret that follows from the signing key: its signature on a fixed message. Ed25519 is deterministic, so a hardware module gives it too.

| Option | Verdict |
|---|---|
| A salt in the folder, or a shorter digest | A copy has the salt, and even 16 bits confirm a guess |
| A MAC under a random secret beside the key | It outlives a rotation. But an SDK's key has no folder, a module's has no file, and every host would need one more secret to copy, back up and lose |
| A MAC under the signing key | No new secret, but a rotation makes every earlier key unknown for good, since a MAC cannot be undone |
| **Encryption under the signing key** | Chosen. Whoever has both keys can move a folder from one to the other, without the texts |

Some step at a rotation cannot be avoided without a second secret. The new key is made afresh, so what it can learn from the folder alone, any holder of a copy can.
If `outbox rekey` is forgotten, or a signer is not deterministic, the key is *unknown* and never *reused*: each line names its secret.

The new line does not begin with the commitment. Release 486dc0ef, on a shared folder, would have taken the ciphertext for another text's digest and invited a second payment.
Its plain lines are encrypted 32 files at a time, at each new key. All at once would stop a large folder's payments for minutes.

**Tests.** `no_file_of_an_outbox_confirms_a_guess_of_sealed_details`, `after_a_rotation_a_key_with_details_is_unknown_until_the_outbox_is_rekeyed`, and three in `outbox/digests.rs`.
