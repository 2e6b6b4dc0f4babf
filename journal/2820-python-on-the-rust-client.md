# Python on the Rust client

The light client, failover and the outbox were written three times, and the copies drifted into bugs. [2590](2590-one-client-core.md) planned one core under all of them.
This entry says what was built, where it left that plan, and what each part gains. [2821](2821-the-python-tests-that-went.md) accounts for the tests.

## Where it left the plan

| Question | Built | What the plan had, and why it lost |
|---|---|---|
| How many clients has a core? | One | Any number, with handles to release. With one, closing a client is stopping its core, a panic ends only that client, and no table is needed |
| Where are keys, light clients and resolvers? | In an `Object` that the host holds | In `compute`, which has no state. A key that is derived again for each signature costs twice as much, and a resolver cannot be rebuilt for each call |
| The bundler | It stays in the host | In the core, with its store as a question. It shares the host's `Signer`, whose sequence the program may also use, so signing would be a question too. Each transfer would then cross three times, where now 64 share one call. Only its check of a kept receipt against renewals moved |
| `follow` | A loop over `Log` | A stream with a handle. The loop has five lines |
| A cancelled call | It gets no answer | One answer always. A host must ignore a late answer either way |
| Proofs | One page for a run of receipts, split when a proof is first read | One commit proof for each list. That left a Merkle proof to derive for each receipt |
| Libraries | One for each host | One for both. A JVM cannot load a library that needs Python's symbols |
| A panic | A hook ends the core on whose thread it began | A catch round each call. Tokio would have swallowed the panic of a stream's task, and the client gone on with its state half changed |
| An outbox's disk and key | Each poll of its future runs on a thread that may block, 32 at most | A blocking thread for the whole call. 512 calls would have filled the pool on which their own certificates are verified |
| Locks in statics | A value that is made anew for each process, on the standard library's locks | The same on `parking_lot`, whose waiters stand in one table that a fork leaves stale |

The client's short-lived locks are still `parking_lot`'s. A fork at the instant when a thread sleeps on one could leave that table stale. No test has shown it.

Signing could have moved to the core's thread, by making a request's bytes only when they are read. That would flatter the benchmark alone, since a real program stores the bytes before it sends them.

## Before and after

The release's wheel and the SDK of 486dc0ef took turns at `benchmark.py`, which did not change, with a count of 10,000. Each run had a new localnet of four validators of 486dc0ef.
The machine was busy with builds. These are items a second.

| | 486dc0ef | The wheel | Ratio of medians |
|---|---|---|---|
| Transfers, 1 caller | 37, 40, 37 | 51, 50, 50 | 1.4 |
| Transfers, 32 callers | 920, 910, 887 | 1,340, 1,428, 1,253 | 1.5 |
| Transfers, 2,000 callers | 5,526, 5,226, 4,753 | 17,850, 18,677, 15,122 | 3.4 |
| Balances, 1 caller | 287, 248, 255 | 1,966, 1,842, 1,991 | 7.7 |
| Balances, 2,000 callers | 7,928, 7,311, 7,775 | 16,438, 22,823, 20,020 | 2.6 |
| Lines of a proved statement | 3,714, 4,231, 3,268 | 49,058, 48,796, 53,351 | 13 |
| Payments of a feed | 4,227, 3,597, 2,966 | 16,459, 18,709, 18,590 | 5.2 |
| Entries of the log | 31,566, 30,277, 22,203 | 74,126, 102,973, 63,127 | 2.4 |

With 2,000 callers the limit is now Python's own thread, which takes 54 of a transfer's 79 µs, signing included.

## What each part gains by itself

Each row takes one part away. A localnet of four validators of 486dc0ef ran on a machine that was busy with builds, so the rates swing, and the processor's times say more.
There were three runs of each, in turn. The µs are the whole process's, for each transfer.

| Without | 32 callers: a second | In a block | µs | 2,000 callers: a second | µs |
|---|---|---|---|---|---|
| Nothing | 1,227, 1,158, 1,135 | 32 | 170, 170, 194 | 21,455, 15,363, 14,857 | 62, 93, 94 |
| Sending a turn's calls together | 1,217, 900, 922 | **10 to 13** | 243, 419, 421 | 18,301, 12,272, 10,743 | 85, 133, 152 |
| Sending 128 calls before the turn ends | 1,563, 1,204, 1,129 | 32 | 119, 181, 180 | 12,655, 13,232, 12,855 | 86, 87, 88 |
| Packing a lone transfer in one step | 1,095, 1,117, 1,075 | 32 | 206, 204, 207 | 12,738, 12,671, 12,871 | 111, 112, 108 |
| Deriving proofs only on demand | 1,091, 1,056, 1,148 | 32 | 202, 215, 186 | 10,877, 11,139, 11,234 | 122, 124, 119 |

**The second row is why the prototype was slower with 32 callers.** The plan's first guess was right. It sent each call as it was made, so the first left while Python
signed the next, and a burst of 32 took three blocks. Each block costs a certificate's check and two syncs, and the callers wait for the later ones.

The third row is the opposite mistake. If 2,000 callers all sign before any request leaves, the network and the program take turns to wait.

Handing a burst to `Client::submit_all`, where each call had gone to `submit`, cut the core's own thread from 28, 30 and 27 µs a transfer to 22, 20 and 17.
Python's rate did not change, since its own thread is the limit.

## The two gaps of `Client::open`

- **A kill could lose a conflict.** Trust was changed first and saved next, so another call could report the conflict, and the program end, before the file had it.
  It is now saved first. Meanwhile no commit proof is accepted, so calls wait, and with a stalled disk they end as unknown. Holding the lock on trust for that time would have blocked the runtime's threads.
  A close is still used before it is saved, since a stalled disk must not keep a retired committee believed.
- **A failed save was silent.** It is now reported once for each cause. After a conflict there are no polls to try it again, so a thread does.

The table of faults then showed a third. `open` took the trust file's lock though it had nothing to write, so a lock that could not be taken stopped a program from starting.

## Packages

The README's first example paid from the x86-64 wheel, from the source archive and from a git URL, each installed outside the checkout.
The arm64 wheel paid under QEMU, with glibc 2.28. It has not run on an arm64 processor.

## What users lose

- The JSON transport, and with it proxies that pass only HTTP/1.1.
- An install from source with no compiler.
- `python-pkcs11` refuses a module that is initialised already. It used to share one copy with the SDK, and must now load the module first.
- The first version verified a certificate again for each receipt that was given to `LightClient.verify`, where Python had remembered them. A test of 4,500 receipts took 56 s, so the binding remembers 64.
