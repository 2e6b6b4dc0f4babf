# Testing the SDKs on the Rust client

A tester who wrote none of it tried [Python](2820-python-on-the-rust-client.md), [Java](2840-java-on-the-rust-client.md) and the outbox's fixes for C703 and S702, on real processes.
That found S901 to S906, of which two paid twice.

## What held

| Trial | Result |
|---|---|
| 234 forks while 8 threads paid and read, with a local and an external key | No child failed, and 1,276 keys paid once each |
| 300 Python clients and 200 Java clients, one after another | No descriptor was left. A Java client's idle pool keeps a thread for a while after a close |
| Exit with calls open, Ctrl-C or an interrupt while a signer works, and 25 closes of a busy Java client | Nothing hung or crashed, and each rerun paid once |
| Writes that fail, under a limit on the size of files | An error of the disk. A paid key still gave its receipt |
| A folder that 486dc0ef's Python SDK wrote and went on using | Nothing paid twice, and no key was wrongly called reused |
| Rotations from a file to SoftHSM and back, and a killed `outbox rekey` | Each key gave its receipt or was unknown, and another text was called reused |
| A signer that is not deterministic | Its keys with details are unknown in the next process |
| Eight processes with one folder, for a client with halves | 480 keys paid once each |
| The Java guide's program of 486dc0ef, with only its port changed | It paid once in two runs |
| A profile and a key file in 35 forms in which people save them | The same result, or a refusal |

## Limits that stay

- A call's deadline does not end a wait for an external signer, and all outboxes of the process wait with it.
- Once a folder has the file `encrypted`, plain digests that 486dc0ef adds to it stay plain. The changelog has the step.
- `outbox rekey` with a wrong old key reports 0 and succeeds, just as a second run does.
- By reading, the import's strides can pass over readable history between two long gaps. It counts that as `unread`.

## The tests that changed

The changed tests of [2821](2821-the-python-tests-that-went.md) and [2841](2841-the-java-tests-that-went.md) were read against their earlier text, but for Python's of files, keys and vectors, and Java's `DistantTest` and `VectorsTest`.
Of the deleted ones, it was checked only that the named successors exist. Three gaps are now closed.

- No test reached a name with an underscore. `test_odd_names.py` gives a child process a resolver of its own, and checks the name and the issuer of the certificate too.
- No test lied in a page whose entries share one proof. `test_shared_proofs.py` tells seven lies, to a feed and to a statement. Java runs the same code on those pages.
- Python's test of an issuing authority had gained `CA:FALSE` unlisted. So Python too now refuses a node's certificate that is marked `CA:TRUE`, and the changelog says so. No guide or command of 486dc0ef made such a one.

Two are still weaker than they were.

- `test_hostile_http` answers only in HTTP/1, so its headers never reach the client's parser. No Python test sends hostile headers in HTTP/2.
- The page with many certificates has only two that differ. A client that remembers them passes it whether or not it heeds its deadline.
