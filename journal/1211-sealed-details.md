# 1211. Details wrap an operation, and are sealed once for three readers

**Problem.** A payment had 16 bytes of its own, so ISO 20022 would have needed a second network between all banks.

| Option | Verdict |
|---|---|
| An optional field in `Transfer` | A byte on every plain transfer, and a new encoding for old operations |
| A twin of each operation | Seven more cases in the ledger, the index, the checker and three SDKs, where a forgotten one loses money from a statement |
| **`Detailed`, around the operation** | Chosen. A request gives the inner operation to whoever asks what it does, so code that follows money did not change |

A wrapper can nest: 16,000 fit a request, which would overflow a decoder's stack. Each decoder refuses the inner tag before it reads on, and a vector is 5,000 deep.

Sealing the text to each reader would take three times 4 KiB. One content key, wrapped by HPKE for each, takes 112 bytes a reader. ChaCha20-Poly1305 does not commit to its key, so a payer could then have shown the overseer one
beneficiary and the payee another. The key's hash is therefore in the request.

The seal is bound to the network, the sender, the reason and the operation. It leaves out the sequence, because an outbox signs again when it loses one. Sealing is random, so a rerun cannot repeat the bytes. An outbox therefore
compares only the inner operation, and the command refuses `--details` with `--sequence`, where a rerun would have been told that its sequence went to another request.

The ledger checks the recipients' keys, though it cannot check what they unlock. That turns a stale directory into a refusal, and not into money with details that nobody can read. It takes a bank's key before as well, or each rotation would refuse what is in flight.

A message could have been a transfer of 0. That fails across currencies and into a frozen account, which is just where a recall for fraud goes.

**Not done.** Lengths are not padded. There is no forward secrecy, since the log is kept for good. Python and Java gained the encryption in [1411](1411-keys-and-bank-features-in-python-and-java.md).
