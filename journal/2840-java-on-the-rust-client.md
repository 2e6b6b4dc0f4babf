# Java on the Rust client

Java had the third copy of the light client, failover, the outbox and the cryptography. It now uses the core that [2820](2820-python-on-the-rust-client.md) describes, through JNI.
[2841](2841-the-java-tests-that-went.md) accounts for the tests.

## Choices

| Question | Built | What lost, and why |
|---|---|---|
| What crosses | Bytes, and numbers in a table of handles | Pointers, which need unsafe code and make a late call after a close a crash |
| Failures | A byte before each answer, and Java makes the exception | Throwing from Rust, which would have to find each class through the right class loader |
| Who completes a future | A blocking call's is completed by the thread that takes answers, and `submitAsync`'s by a pool | That thread for all. A continuation that calls the client would wait for itself |
| Where the library is loaded from | A new private folder, deleted at once, in the first of four places that works | A cache under the library's hash. It would have to be guarded against other users, and a second class loader cannot load the same path |
| A library that cannot be loaded | Every call throws the reason | An error in a class's initialiser, which says why only once |
| The bundler, and `follow`'s loop | They stay in Java, as in Python | |
| `search` | Rust's `Client::search` reads each entry that the statement's lines name | Entries in every page of lines. A search finds few, and a statement has millions |
| A receipt | Its entry, with the caller's own `Request` | Decoding the request again, and the proofs, which Java's `Receipt` never had |

## Two class loaders

Each class loader gets its own copy of the library, with its own statics. A POSIX record lock belongs to the process, so two copies would both have entered an outbox or a trust file.
The library therefore takes Linux's locks on open files, which conflict with each other and with other programs' POSIX locks. Python keeps the POSIX kind, since a forked child would inherit the other.
On another Unix, two class loaders must not share those files. A hardware module is initialised once for a process, so only one loader may use it.

## What Java's tests found in the Rust client

- A call that no validator answered ended as unknown, although a poll had met a fork meanwhile. It now reports the fork.
- A trust file that was a dangling link passed for none, and the error asked for a digest. It now names the link.

## What users lose

- Windows, and a build with no compiler.
- The JDK's authorities, proxies and resolver. A node's certificate that is marked `CA:TRUE` is refused, as the command always refused it.
- The classes that verified proofs of the state. The guide never showed them.
