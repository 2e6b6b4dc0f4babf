# 099. Keys in hardware modules and encrypted files

**Problem.** Operator, governor and client keys were plain files, and no bank keeps a key that moves money that way.

**Files.** We chose PKCS#8 with scrypt and AES-256-CBC over age. Age authenticates its ciphertext and has a stronger default cost, but a bank's key ceremonies
already use OpenSSL, and a key that only our own command can read is a risk of its own. A damaged or altered file gives either an error or a key that the ledger does
not know. The test has OpenSSL read our files and write ones that we read.

**Modules.** A key is named by an RFC 7512 URI wherever a file could be, so no command gained an option. The code is a crate of its own behind the SDK's
`ExternalKey`, so that a program which needs no module links no loader. Each signature is verified before use.

**What a module breaks.** The SDK hedges its signatures, so that two like requests never have the same bytes. Without that, a node that suggests a used sequence
can pass off an earlier payment's receipt as the new one's. A module's Ed25519 is deterministic.

| Option | Why not, or why |
|---|---|
| Rely on random references | Opening an account has none, and a user may give the same reference twice |
| Compare the receipt's position with the client's own when it signed | A new client has seen nothing, and a stale node can keep it so |
| A nonce in every request | A change of format, and 8 more bytes for each transfer of those who need none |
| **Randomness in the deadline** | It is already optional, and signed |

A request without a deadline gets one between the years 9000 and 9998, which gives 54 bits. One with a deadline is made up to 66 ms earlier, which gives only 16. That
matters only to two requests with the same operation and the same absolute deadline, and a node that lies about the sequence.

**What failed.** Eight commands at once on one SoftHSM token failed 14 times in 400: each login rewrites the token, and another process then finds none. Looking
for the token again left 1 in 400, at the login itself, which must not be repeated lest the token lock. Our processes now take turns to log in, by a lock on the
module's library, and none of 2,000 failed.

**Left out.** The node key and the voting keys stay in files: a node must restart unattended, and PKCS#11 has no BLS. The Python and Java SDKs read only plain files. No
real module was tried.
