# 1411. Python and Java open every key, and seal with libraries

**Problem.** A bank that kept its keys as [keys.md](../docs/operate/keys.md) advises could pay only from Rust. Java did not read a profile at all. Both SDKs could encode every operation of protocol version 2 and prove a return. Neither could
seal, open, read the directory, find a payee by BIC, hash a deal, resolve a queue or read limits back. Python's feed did not even give an item's reason code.

| Need | Chosen | Rejected |
|---|---|---|
| HPKE in Python | `pyhpke`, which is built on `cryptography` | `cryptography`'s own suite takes no associated data, and derives no key pair from a seed |
| HPKE and PKCS#8 in Java | Bouncy Castle, which the SDK already used | The JDK has neither HPKE nor scrypt |
| PKCS#11 in Python | `python-pkcs11` | |
| PKCS#11 in Java | XiPKI's wrapper, as an optional dependency | The JDK's provider has no Ed25519 |

The wrapper was first an ordinary dependency. The test that no dependency has native code caught that. A program without it is now told what to add. It also prints to standard output unless it is given a logger.

**A key with `CKA_ALWAYS_AUTHENTICATE` is refused by name when it is opened, in all three.** Java's wrapper could log in between the two steps of a signature, but [Rust's library cannot](1041-a-label-is-read-or-refused.md). One profile should
mean the same to each client, and a program that keeps the PIN to repeat it defeats the attribute.

## A bug that the port found

The resolvers were ported from Rust, and shared vectors showed that all three agreed. The first test on a real ledger, with a deal and a gridlock in one queue, then failed in both languages. The ledger settles a deal only in exactly its own set,
and the resolver had put it in with the other payments. The command took the refusal as a reason to leave the deal out. So it never settled a deal while anything else could settle, and no test had had both. No money was at risk.

A search now gives the oldest deal that is covered by itself, or else lone payments. Agreement between ports proves only that they are copies.

**Not done.** Java cannot take the `flock` with which the command and Python take turns at SoftHSM's login. No module but SoftHSM has been tried.

## `AWS_PROFILE`

The S3 client reads no profiles, so a node under `AWS_PROFILE` signed with the environment's keys or the machine's role, and said nothing. Reading the file ourselves would serve only profiles with static keys, and be wrong for
single sign-on, `credential_process` and assumed roles. Amazon's own loader knows those, but would be a second source of endpoints and credentials beside [the rules that keep providers apart](../docs/operate/storage.md#s3-settings).
So the archive is refused, by the variable's name. That holds even if the environment has keys too, since either could be meant.
