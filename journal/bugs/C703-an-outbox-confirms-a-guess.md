# C703. An outbox confirms a guess of sealed details (open)

**Found by** a reader of the documents. It breaks P69, and came with 486dc0ef.

**How it shows.** Whoever gets a copy of a bank's outbox, such as a backup, can test a guess of a payment's whole sealed text. The files are private to their owner, and nothing on the ledger or at a node shows it.

**Cause.** A repeat of a key must be told from another payment with another text. No two seals are alike, and the sender may be unable to open its own, so the outbox keeps a plain hash of the text.

**Why it is open.** A salt in the same folder would not help. The hash needs a secret from elsewhere, and the only one that every sender has is its signing key. With that, each key from before a rotation could no longer be compared, and would be *unknown* for good. It would also change a format that three SDKs share. We judged that too large a trade to make in passing, and have not built it. Meanwhile, keep an outbox as you keep the texts, or put something random in each.

**A way that keeps keys comparable.** Key the hash with a random secret that lies beside the signing key, outside the outbox, and that no rotation changes. If the new digest is a MAC of the old one, a folder can convert its lines without the texts. A lost secret makes those keys *unknown*, as a lost digest does today. It protects only a copy that lacks the secret, and hosts that share a folder must share that too. It has not been built.

**Test.** `no_file_of_an_outbox_confirms_a_guess_of_sealed_details` is expected to fail.

**A fix that has not been built.** A tester of the outboxes proposed a MAC of the present digest, under a secret that is kept outside the outbox and does not change with the client's key. Requests under one key could then still be compared.
