# Node.js on the Rust client

[Python](2820-python-on-the-rust-client.md) and [Java](2840-java-on-the-rust-client.md) share one core, which speaks Borsh. So each still has a codec, and a class for
every operation, outcome and entry, which a new protocol version must change. The SDK for Node.js was to have no third copy of those.

## How values cross

Only the last of these was built. The others were judged by reading, and have no figures.

| Option | Why it lost or won |
|---|---|
| Borsh in TypeScript | A third codec, and a third copy of `movements` and of the feed's items |
| napi's own bridge to serde | It was expected to give a small `u64` as a number, so that a field's type would depend on its value |
| A serde serializer that builds JavaScript's objects | Hundreds of lines, and it must run on the event loop |
| **The protocol's JSON** | Serde has it both ways. A formatter of 30 lines marks 64-bit integers by their type, and a thread of the client's writes it |

The types in TypeScript are written by hand, and a test holds them to Rust. It writes the shared vectors and real answers as source code, with the variants
that serde names when it refuses an unknown one, and has the compiler check those. A missing variant, an extra one and an unknown field were each planted, and each failed it.

Serde ignores an unknown field by default. A misspelt `counter` would then have turned an exchange into a gift, so the binding refuses every unknown field.

## The host's life

- The function that delivers answers does not keep the process alive. A timer does, just while a call is open.
- Only the client's own thread owns the core. So `close` frees the threads and sockets at once, and does not wait for the collector.
- `#[napi]` generates unsafe code and allows it, which cannot be compiled under the workspace's `forbid`. So this crate has `deny`, and `forbid` on every module but the one with the macro.

**N1001** was found before release, by terminating 75 workers in the middle of their calls. napi keeps `&self` borrowed for as long as a method's task is open, so
any call failed while a receipt was being verified. No method takes `&mut self` now. The same trial then ended with no crash, and with no thread or descriptor left.

## Beside Python

The two benchmarks took turns, with a count of 20,000 and libraries built as for a release. Each run had a new localnet of four validators of 2f0f3bd6.
The machine was very busy with builds, though the runs had priority. These are items a second.

| | Node.js | Python |
|---|---|---|
| Transfers, 1 caller | 45, 45, 44 | 47, 47, 51 |
| Transfers, 32 callers | 1,234, 1,201, 1,224 | 1,251, 1,263, 1,450 |
| Transfers, 2,000 callers | 17,063, 16,030, 15,877 | 20,779, 20,891, 19,207 |
| Balances, 1 caller | 1,289, 1,331, 1,486 | 1,270, 2,071, 1,531 |
| Balances, 32 callers | 14,431, 13,646, 19,136 | 17,676, 18,122, 10,602 |
| Balances, 2,000 callers | 45,608, 52,670, 47,170 | 37,234, 40,502, 36,605 |
| Lines of a proved statement | 123,695, 79,583, 98,553 | 78,215, 61,239, 62,022 |
| Payments of a feed | 87,117, 54,521, 56,484 | 26,806, 16,117, 16,978 |
| Entries of the log | 60,891, 61,212, 56,323 | 83,142, 51,467, 56,703 |

**With 2,000 callers Node.js settles a fifth less than Python,** which packs a lone transfer by hand and decodes almost nothing of its receipt. In one profile with no priority, the event loop
spent about 45% of its time in the native call that signs, 20% on JSON, 14% handing calls to the core and 11% collecting garbage. Signing on another thread, and reading a receipt's entry only
on demand, have not been tried.

## Packages

The README's first example paid from the x86-64 package, installed outside the checkout. The arm64 library is built by the same step, which was not run for it.
The build from source was run with no Rust, for its message, and with a stand-in for Cargo.
