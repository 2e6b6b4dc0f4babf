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

## Before and after

`Benchmark`'s transfers ran against a new localnet of four validators for each run, old and new in turn. The validators had 16 hardware threads and the JVM 8, on a machine that was busy with builds.
The µs are the whole JVM's, for each transfer. The first row is of a JVM that is still compiling.

| Transfers | 486dc0ef: a second | µs | Now: a second | µs |
|---|---|---|---|---|
| 20,000 at once | 1,478, 1,876, 1,719 | 1,249, 1,065, 1,249 | 21,835, 16,182, 25,478 | 122, 147, 124 |
| Then 40,000 at once | 1,720, 1,809, 1,853 | 755, 675, 682 | 31,465, 27,748, 32,358 | 63, 69, 60 |
| 32 callers | 504, 561, 483 | 2,306, 2,059, 2,413 | 1,056, 1,135, 1,219 | 444, 384, 328 |
| One caller | 30, 31, 30 | 15,100, 16,100, 15,300 | 51, 51, 54 | 2,600, 2,700, 2,400 |

**Do not take the factor of 17 for a general one.** The prototype's trial gave the old SDK 4,200 to 6,500 a second, with all validators on one core. Probably they then made fewer blocks,
and the old SDK pays for a pairing in Java with each. That was not checked. Against its best figure the factor is 4.3 to 5.

One run of the reads gave these rates, before and now: a statement's lines 12,400 and 60,200, a feed's 12,300 and 41,600, the log's 71,600 and 100,000, one balance at a time 519 and 1,189,
64 at once 13,100 and 14,900, and 512 at once **22,500 and 19,900**. The core's one thread spent half of its time in the kernel, where each read looked at the position's folder.
Reads that start together now share one look. By itself, that took a list of balances from 24,600 to 50,600 and 50,900 a second, and 512 callers from 17,200 to 18,200 to between 16,500 and 29,500, with the low figures while the JVM compiled.

One thread signs and submits, so it sets the rate. In a profile it had half of the processor's time, and 69% of that was in the library, which there does little but sign. The kernel had 14%, probably to wake the core.
So gathering calls in Java could gain about a sixth, and would need a timer that a lone caller pays for. It was not built. The parts were not measured one by one.

## Installing it

The guide's program paid from the release's jar, and from one that `mvn install` built in a clone. It also found the keys and the trust that the SDK of 486dc0ef had written.
It paid with a temporary folder that was mounted `noexec`, and on arm64 **under QEMU only**. No real arm64 machine and no other Unix has run it.

## Two class loaders

Each class loader gets its own copy of the library, with its own statics. A POSIX record lock belongs to the process, so two copies would both have entered an outbox or a trust file.
The library therefore takes Linux's locks on open files, which conflict with each other and with other programs' POSIX locks. Python keeps the POSIX kind, since a forked child would inherit the other.
On another Unix, two class loaders must not share those files. A hardware module is initialised once for a process, so only one loader may use it.

## What Java's tests found in the Rust client

- A call that no validator answered ended as unknown, although a poll had met a fork meanwhile. It now reports the fork.
- Each save of trust verified every checkpoint in the file again, under its lock. On a loaded machine with epochs of 2 s, one of eight clients of one file then could not save its position in time. A save now verifies only what its client lacks.
- A trust file that was a dangling link passed for none, and the error asked for a digest. It now names the link.

## What users lose

- Windows, and a build with no compiler.
- The JDK's authorities, proxies and resolver. A node's certificate that is marked `CA:TRUE` is refused, as the command always refused it.
- The classes that verified proofs of the state. The guide never showed them.
