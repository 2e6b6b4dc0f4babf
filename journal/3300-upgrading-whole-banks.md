# 3300. Upgrading whole banks with the real programs, and building the release

**The problem.** Rule 1 of voting, the wire, the cosigner's protocol, the index of statements and the gateway's store have all changed since 486dc0ef. Each had a test, on a fixture or on a build of today's code that speaks an older version.
Nothing had run the old programs beside the new. And `make dist` had not been run whole since the SDKs moved onto the Rust core.

## How to rehearse it

| Option | Why, or why not |
|---|---|
| The lab's rolling upgrade | It has a real load and the checker. It has no gateway, outbox, archive or backup, and its clients are today's. It stays, for the pauses |
| More fixtures | They are quick, but a fixture is a stopped network, so no old program ever talks to a new one |
| A script that takes the guide's steps at whole banks | **Chosen,** as `release/upgrade --banks`. It needs the old binary and some minutes, so it runs before a release and not in `make test` |

It has seven banks, since of four none can be spared while one is down. They are founded as a real network is, with TLS and credentials.
A payer keeps the position that each key was told. At the end it repeats every key, and the payee's proved statement must have just those positions.

## What it showed

The release builds of 486dc0ef and 1bd784cf ran on a machine of 32 cores whose load was 150 to 200, so the pauses say little about speed.

| Payer | Keys, each paid once | Longest pause |
|---|---|---|
| A gateway on a folder | 4,029 | 9.3 s, while it was killed, given its old store, and imported that again |
| A gateway on PostgreSQL | 3,532 | 13.1 s, likewise |
| The command, with an outbox | 274 | 3.4 s |
| The command, with batches of 250 | 299 | 3.7 s |

No receipt was lost, and every node's statements, checkpoint and state were right. The audit replayed the log from genesis, from a state that the old audit had saved, and from the archive.

It passed again on a development build of about 5ed6a008, with the assertions on. So did the lab's rolling upgrade from 486dc0ef to that build, at 2,000 transfers a second: its worst p99 was 461 ms, and its longest gap 137 ms. Each ran once.

The shell examples of 486dc0ef's six guides ran unchanged on the new command. Its Python examples ran on its own SDK against new nodes, and on the new wheel, and the two took turns with one outbox.

**A wrong guess.** I expected the absent bank to lose its seat, and to need its cosigner named. It keeps its seat and its key, so it introduces its cosigner by itself.
That key is still in its old backups until the next close, which the guide did not say. It does now.

## The release

`make dist` passed whole at its first run, on 1bd784cf. It now also builds the three SDKs from a Git URL.
npm 11 parses `git+URL#::path:sdk/node`, so I wrote that into the guide before it had run. It fails, because npm drops the folder when it pins the commit. The guide now says to clone and pack.
A second `package.json` at the root would let npm take the URL, at the price of two manifests for one package. I did not try it.

## The SDK for Node.js

About 75 calls with a newcomer's mistakes found no wrong payment. Three kinds were answered badly, and are now refused as `Malformed`:

- A deadline in milliseconds, as `Date.now()` gives it, was a moment in 1970. The ledger refused the payment as late, which used its idempotency key for good.
- Most calls ignored an unknown option, such as an `until` that was given to `submit`.
- A key that was not awaited, or a path in place of a profile, gave errors such as ``there is no field `20` ``.

## Old code, and invariants

Wire version 7 and the fallbacks for nodes of 02233261 had gone already. What was left were the defaults of ten fields of a node's status, which 486dc0ef always sends. All else that names an earlier release opens its files, or stops its programs from paying twice.

The store and the replica had 25 assertions, and have 30 more. None of the new ones fired in 267 runs of the simulator's scenarios, among them the fixed seeds, fifty handovers and the storms of rot.
