# 1760. An outbox reads its keys from the log

**Problem.** Only its folder knew which sequence an idempotency key had. A folder that was lost, behind, unmounted or on a second host paid the key again in silence (K209, S210).

| Option | Why not |
|---|---|
| Refuse a new outbox for a client that has used sequences | Any payment without a key would stop the outbox, and users would learn to override the refusal |
| Search statements for the key's reference | An empty search proves nothing, and a credential that may only pay cannot make one |
| Hide the tag in the signature's randomness | It is lost with the signing key, and a hardware module cannot do it |
| Keep a mark of how far the log has been read | A backup that is taken file by file can have a new mark and lack an old request |
| Sign only at the lowest unused sequence | It would stop two hosts completely, but allow one request in flight, and one file of `--sign-to` would block all others |
| The ledger refuses a repeated tag | Every validator would keep every tag for good |
| **Tag each request, and keep a line for each receipt** | Chosen |

Only the last was built. A line of `used` says both that a sequence has been read and which tag it had, so any subset of the lines is true. The file needs no lock or sync, and a damaged line is only read again.

The tag is the start of the reference that already follows from the key. So the usual payment has the same bytes as before, and payments of earlier releases are found too, if they had that reference. Any other request gets the tag as its nonce.
Two keys with one tag would get a refusal, unless their operations were equal too. A client with ten million keys has such a pair with a chance of three in a million.

**Sealed details** (A203) cannot be compared by their bytes, and the sender may be unable to open them. A seal that follows from its text would let every validator confirm a guess. A new call that seals inside the outbox would leave existing programs as they were.
So a seal carries its text's digest in memory, and the outbox keeps it. The log does not have it, so a lost key with details is unknown.

**What it costs.** A payment appends one line, with no sync. Each request that the client signed elsewhere costs one read of a receipt, once, and that includes its whole past at the first new key after an upgrade. A process holds one tag in memory for each request.
A request with a nonce is up to 16 bytes longer. In one run on a crowded machine, with a development build and four validators, a lost outbox read 5,000 receipts in 0.8 s in the command, 4.1 s in Java and 16 s in Python. The cost of each payment was not timed. `Signer` and the bundlers are as they were.

**What it does not do.** The log shows only what has settled, so a request that another folder holds above a gap can still pay a second time. Above the floor, no proof says which sequences are used. There the outbox takes several validators' word, and stops after 64 unused ones in a row.
