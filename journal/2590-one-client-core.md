# One client core: the first step, and the plan for the binding

The light client, failover, the outbox and the address book are written three times, in Rust, Python and Java. Of the last 32 commits that
changed the Rust client before 486dc0ef, 20 had to change the other two. So the Rust client is to become the core of all of them.

**Everything from "The plan" on was a plan. [2820](2820-python-on-the-rust-client.md) and [2840](2840-java-on-the-rust-client.md) say what was built.**

## Built: the Rust client opens a profile

Python and Java read a profile and save their trust. In Rust only the command did, so a binding would have had nothing to call.
That code has moved from `crates/cli` to `client/src/opening`.

| Question | Choice | What lost, and why |
|---|---|---|
| Who saves? | Two ways over one start. `Client::open` saves by itself, and `Session` when it is told to | One way for both. The command must show a receipt on a full disk, and the SDKs promise that no answer precedes its position on disk |
| When does `Client::open` save trust? | On the thread that verified the checkpoints, and before it writes a position | A timer, as in the gateway: a short program ends first. Saving before the new trust is used: a stalled disk would keep a retired committee believed |
| Root's care for a home's owner | It stays in the command, which gives `Profile::read_with` its own reader | Moving it: a library must not change its host's user |
| Keys | The profile holds the text, and `epochal_keys::Location::of` opens it | Opening them in the client, which would then need PKCS#11 |
| Dependencies | `toml`, for parsing only | `encoding_rs`: ten lines of the standard library read UTF-16 |

The command wraps the SDK's `Profile` in a type of its own, so that a plain `read` or `options` there cannot pass by that care.
It still owns the search for a profile, the place of its outbox, the file of evidence, and `trust renew`. No SDK has those.

## The plan

### Three parts that can start at once

| Part | Owns | Can begin with |
|---|---|---|
| Core | `crates/binding/src/{messages,queue,calls,streams,questions}.rs`, and [what Rust lacks](#what-the-rust-client-lacks) | `messages.rs` and one vector of each message, landed first. Its tests drive the queue from Rust |
| Python | `binding/src/python.rs` (PyO3, abi3), `sdk/python`, wheels by maturin | Sorting [its tests](#tests-that-reach-inside), and its futures over the messages' vectors |
| Java | `binding/src/java.rs` (`jni`), `sdk/java`, the library inside the jar | The same, and the loader |

Each SDK changes over in one commit that also deletes its transport, trust, outbox and cryptography. Node.js comes last, on the same queue.
`binding` depends on `client`, `keys` and `protocol`. It must be drawn in `docs/internals/architecture.md`, or the tidy tests fail.
A prototype of 197 lines compiled with both libraries under `unsafe_code = "forbid"`.

### The native surface

Each language gets the same six functions. Only bytes and numbers cross, so no pointer does.

| Function | Does |
|---|---|
| `start() -> core` | Makes a runtime with one worker, a queue, and a pair of sockets as its bell |
| `send(core, bytes)` | Takes a Borsh `Vec<In>`. It never blocks |
| `take(core, wait) -> bytes` | Gives a Borsh `Vec<Out>`, and empties the bell. It waits without the interpreter's lock |
| `bell(core) -> fd` | For asyncio's `add_reader`. Java and blocking Python wait in `take` on one thread |
| `compute(bytes) -> bytes` | What needs no core, on the caller's thread: local signing, sealing, opening keys, `LightClient`, `Resolver` |
| `stop(core)` | Fails what is open, and ends the runtime |

```text
In  = Call { id: u64, on: Handle, timeout_ms: u64, call: Call }      // one variant for each row below
    | Cancel { id }
    | Reply { question: u64, result: Result<bytes, text> }
    | Release { handle }
Out = Answer { id, result: Result<bytes, Failure> }
    | Question { question: u64, to: u64, ask: PublicKey | Sign { message } | Store { request, names: Vec<u64> } }
    | Log { level, text }
Failure = { kind, message, code: Option<text>, stage, receipt: Option<Receipt>, conflict: Option<Conflict> }
```

- **Calls.** The host numbers them. Each gets exactly one `Answer`, even if it is cancelled. A *handle* numbers a client, key, signer, outbox,
  bundler, bundled transfer or stream, and is never used twice. Calls start in the order of their `Vec`, since submissions leave oldest first.
- **Answers** carry the protocol's own Borsh, which both SDKs already decode. The receipts of a block share a commit proof, so send that once in
  each `Vec<Out>`, and decode proofs lazily. The prototype sent only the entry, so its figures leave this cost out.
- **Cancellation** drops the call's future. The answer is `Cancelled`, unless it was ready. A cancelled submission may still settle, as today.
  A step of an outbox that is on a blocking thread runs to its end. A cancelled `outcome` does not call its transfer off.
- **Streams** are pulled. `Follow` gives a handle, and each `Next` gives one page. The host asks for the next only when it has used the last, so
  no queue grows. A cancelled `Next` must not move the stream: each names the position that it wants. `feed` is a plain call for one page in both SDKs.
- **Questions.** The core never calls the host. `ExternalKey::sign` blocks, so it runs on a blocking thread and waits for its `Reply`.
  The host answers on another thread than the one that drains the queue, since a signer may itself call the client. A `Signer` whose key is the host's
  needs no question if `compute` gives it the bytes to sign, and checks the signature. The bundler's `Store` names transfers by numbers, and
  the host keeps the objects. A failed reply stops the bundler. `stop` fails every open question. A store has no timeout, since it may yet commit.

### Each documented call, and what serves it

A Rust call with no type is the `Client`'s. Python's `Client` and `AsyncClient` have the same methods.

| Python | Java | Rust |
|---|---|---|
| `Profile.read` | `Profile.read`, `builder`, `sender` | `Profile::read` |
| `Client(profile)`, `AsyncClient.connect` | `Client.builder()`, its seven settings, `connect` | `open`, with gap 1 |
| `close` | `close` | Dropping the client |
| `light_client`, `seen`, `resume` | `network`, `seen`, `hasSeen` | `Network::light_client`, `Network::id`, `seen`, `resume`, `has_seen` |
| `submit` | `submit`, `submitAsync` | `submit`, with gap 2 |
| `Outbox(...)`, `submit_once` | `outbox`, `Outbox.submit`, `transfer` | `Outbox::new`, `Outbox::submit` |
| `reference_of` | `Outbox.referenceOf` | `reference_of` |
| `receipt`, `request_of`, `payment_proof` | `receipt`, `requestOf`, `paymentProof` | The same names as Python's |
| `balance`, `balances(accounts)` | The same | `balance`, with gap 3 |
| `accounts` | `accounts` | `accounts`, or `balances`, which lists one owner's |
| `sequences`, `member_of` | `sequences`, `memberOf`, `signer` | `sequences`, `member_of`, `Signer::new` |
| `directory`, `currencies`, `business_days` | `directory`, `currencies`, `businessDays` | The same names as Python's |
| `limits`, `queued` | The same | The same |
| `log`, `follow` | The same | `log`; `follow` and `Follower::next` |
| `feed` | `feed` | `feed` and `Feed::next_page` |
| `statement` | | `statement` |
| `proved_statement` | `statement` | `proved_statement` |
| | `search` | `statement` with a reference, and `receipt_at`, with gap 4 |
| `status` | | `status` |
| `Signer.sign`, `transfer`, `void` | `Signer.sign`, `transfer`, `cancel` | `Signer::sign_until`, `transfer`, `void` |
| `open_key`, `Profile.open_key`, `read_key_file`, `SecretKey` | `Keys.open`, `readFile`, `Profile.openKey`, `SecretKey` | `Location::open`, `epochal_keys::read_file`, `SecretKey`, with gap 5 |
| `ExternalKey` | `SigningKey` | `ExternalKey`, by a question |
| `Bundler.add`, `Bundled.outcome`, `refusal_of` | `Bundler.add`, `Bundled.outcome`, `Result.refusal` | `Bundler::add`, `Bundled::outcome`, `VerifiedReceipt::refusal_of`, with gap 6 |
| `seal`, `DecryptionKey.open` | `Sealer.seal`, `DecryptionKey.open`, `publicKey` | `seal`, `DecryptionKey::open`, `public` |
| `Resolver`'s eight methods, `set_digest` | The same | `resolver::Resolver`, `set_digest` |
| `LightClient`, `Request.is_signed`, `Entry.hash`, `Checkpoint.digest` | The package `epochal.trust` | `LightClient`, `trust_file`, and the protocol's methods, through `compute` |

Value types stay in the host, with the helpers that need no hash or signature: operations, entries and `movements`, `parse_account`,
`minor_units`, `date_of`, `account_of`, `incoming_hold`, and the Borsh codec. The shared vectors go on checking them.

| `Failure.kind`, from Rust's | Python | Java, each with `Exception` |
|---|---|---|
| `Error::Unknown`, `OutboxError::InDoubt`, a panic | `OutcomeUnknown` | `OutcomeUnknown` |
| `Declined`, `SequenceTaken`, `CalledOff`, `KeyReused` | The same names | The same names |
| `Error::Trust`, `Renewed` | `Expired`, `Conflict`, `TrustError`, `Renewed` | `Verification` |
| `SignError::Key`, `epochal_keys::Error` | `KeyUnusable` | `KeyUnusable` |
| `SealError`; `Usage` and `Malformed` | `SealError`; `Malformed` | `Seal`; `Malformed` |
| `Rejected`, `UnknownDigest`, `NeedsUpgrade`, `Disk`, `ProfileError` | Not yet compared. Take each from what the SDK's tests demand today | The same |

### What the Rust client lacks

1. `Client::open` takes a credential only as a file. Both SDKs take its text, so it needs a form with `Options`, as `Session::open` has.
   Python also ignores an unknown setting in a profile, which Rust refuses. Say so in the changelog.
2. A way to start a whole `Vec` of submissions before the stream sends any. [The last section](#why-the-prototype-may-have-been-slower-with-32-python-callers) says why.
3. A read of given accounts, as one call. Concurrent calls of `balance` share a batch, but each reads the position's folder and file first.
4. Whole entries for Java's `search`. Rust's `statement` verifies them, but returns only lines, so each would be fetched twice.
5. The passphrase from `$EPOCHAL_PASSPHRASE_FILE`, which the command reads in `cli/src/keygen.rs`. It belongs in `crates/keys`.
6. An `add` that fails when the bundler is full. Rust's waits at 1,024 unsigned transfers, and the others refuse at 262,144 with no receipt.
7. A way to report a failed save of trust. Python logs it. `Client::open` only tries again.
8. Borsh for the client's own answers, such as `VerifiedBalance`, `Lines`, `FeedPage` and `AccountLimits`. Keep those layouts in `binding`.
9. Locks that survive a fork, as below.

This list comes from comparing names and guides. Arguments and the edges of pages were not compared one by one.

### Forks and panics

A forked child has the core's memory and none of its threads, so an inherited core never answers. Each core records its process id, and
every function checks it before it takes any lock. In a child, the host starts a new core and opens its client again, as Python does today.
The old core is leaked: dropping its runtime would wait for threads that are not there, and its sockets are still the parent's.
So no table of cores may sit behind a lock that a fork can catch. In Python, the core is an object of its own.

A new core is not enough, since a lock in a `static` stays taken for ever if another thread held it at the fork. These are `TURN` in
`trust/disk.rs`, which is held across a sync, `TIMEOUT` in `record_lock.rs`, `KEYS` in the protocol's `cached_keys.rs`, and the two in
`keys/src/module.rs`. Make each an atomic, or a value that is made anew for each process id. `test_forks.py` must fork in the middle of a save.
An inherited `Signer` would repeat its parent's sequences, which the guide already warns of.

The release profile has `panic = "abort"`, which would kill the host. Build the binding with a profile that unwinds, and assert that with
`cfg(panic = "unwind")`. Catch a panic in each of the six functions and in each call's task. The client's locks do not poison, so its state
may be half changed, and a task of its own may have died. So any panic ends that core: every open call gets `OutcomeUnknown`, since it may have
been sent, and the host opens a new one. Test it with a call that panics, in debug builds only.

### Tests that reach inside

These files import more than `epochal`'s public names. A test of behaviour is rewritten on the public API. A test of a deleted part goes only
once a Rust test is named that is as strict.

| Kind | Python's `tests/test_*.py`, with the inner modules |
|---|---|
| Only types and the codec, which stay | `banking`, `resolver`, `records`, `settlement`, `statements`, `examples`, `vectors`. Their checks of proofs move to `compute` |
| The transport, to build a fake validator or to watch a call | `batches` (`endpoint`, `messages`), `client` and `committee` (`endpoint`), `tls` (`access`) |
| `limits`, which the core will own | `hostile_http`, `slow_honest`, `unsaved_trust` |
| A part that goes | `flow` (`batcher`, `flow`, `retry_loop`), `declines` (`retry_loop`, `access`), `discovery`, `paging`, `files` (`access`), `record_lock`, `renewals` (`fence`), `keys` (`hardware`), `forks` (`outbox`, `seen`, `trust`) |

`sdk/faults` must pass unchanged, and four of its files import `operations`, `request`, `codec` or `proofs`. So those modules keep their names.

In Java, the seven tests in `epochal/transport` test parts that go. `RenewalTest` and `FilesTest` import that package. `SlowKeeperTest`, `LocalnetTest`,
`SharedTrustTest`, `ByzantineTest`, `VectorsTest`, `FarSequenceTest`, `DistantTest`, `FilesTest` and `Vectors` import `epochal.trust`.
`Proxy` and the tests that forge answers need the generated gRPC classes, which become a dependency of the tests alone. Any test in the package
`epochal` may also use what is private to it, which imports do not show.

### Why the prototype may have been slower with 32 Python callers

**These are guesses from reading. None has been measured.** With 32 callers it settled 320 to 380 transfers a second, against 470 to 510.
It used about 255 µs of processor for each, which is a tenth of a core, so it was waiting. By Little's law a transfer took about 90 ms, against 65.
A lone caller's took 55 to 65 ms without the core. So Python's 32 transfers cost about one commit, and the prototype's about one and a half.

1. **Most likely, it split each burst between two blocks.** Python's batcher sends on a timer of the event loop, so all 32 callers sign first, and
   leave in one message. The prototype spawned a task for each call, while Python was still signing the next. The first could leave alone and start
   a block, and the rest then waited for another. All four validators shared one core, so more blocks also made each slower.
   The Rust client gathers only when a node asks it to. At this rate a node asks for 1 ms at most, since it scales that by 10,000 calls a second.
2. **More blocks also mean more syncs.** Each new position costs two. A Rust call waits for the client's highest position, and not its own answer's,
   so it can wait for the next block's write too.
3. **Two threads shared the client's one core,** and `sign` and `submit` kept the interpreter's lock. That costs microseconds, and cannot explain 25 ms.

To tell, count the distinct commit proofs in each 32 receipts, for both clients. Then send all the calls of one turn of the loop together, by
`call_soon`, and start them from one task. That is why `send` takes a `Vec`. If a gap remains, run once with no trust file, to weigh the syncs.
