# 1380. A gateway signs under the store's lock

**Problem.** The same idempotency key, given at two hosts, paid twice, because the SDK's outbox is a folder. That outbox also syncs two files for each payment. Banks run two sites, and want 20,000 payments a second.

The ledger runs each sequence once. So the whole task is to give each key one sequence, among gateways that may die at any moment, and to leave no gap, since a gap ends up blocking the client.

| Option | Why not |
|---|---|
| The ledger refuses a repeated id | It would keep every id in every validator's state for good |
| A client for each site | An account has one owner, and only the owner can accept a hold or return a payment |
| Each gateway reserves a block of sequences | A crash leaves a gap. Whoever voids it must know that its holder is dead, which only a timer can say |
| Insert the key and the sequence if absent, and retry on a conflict | A site far from the database needs two round trips for an attempt, and would lose each one to a busy near site |
| One gateway leads, and the other forwards to it | It needs an election, and a second protocol |
| The SDK's `Bundler` | Each payee would see the other payments of its bundle, and one void would call them all off |
| **Lock, read the keys and the counter, sign, write, commit** | Chosen |

Only the last was built; the others lost on argument. It needs four things of a store: read keys, scan a range, take a lock, and commit. So the logic is written once, over ordered keys and values, and PostgreSQL has a single table of bytes.
The price is that nobody can query that table in SQL. The embedded store is fjall, which the node already uses; neither SQLite nor redb was timed.

A timer ends the session of a frozen gateway, but safety does not rest on it: its transaction dies with the session, and it sends only what has been committed. The lock is held for two round trips, so a distant site slows the near one. That was not measured.

**Three things that were easy to get wrong.**

- A repeated call must never get an error that says "nothing was sent". Its BIC may have been delisted since, or its caller's rights cut. So a failed check first looks the key up, and the fingerprint is of the order as it was given.
- Outcomes are written later and without a sync, since sending the stored bytes again gives the same receipt. One sweep of pending orders thus serves a caller that hung up, a restart, and a takeover by the other site.
- A database's defaults are not to be trusted. The test's PostgreSQL runs with `synchronous_commit = off` and repeatable reads, and the gateway overrides both.

**Does the test see anything?** Twelve callers send each key to two gateways, which are killed and frozen in turn, and the database crashes twice. With the lock made a shared one, the test failed in 3 s.
With the override of `synchronous_commit` removed, key 412 was paid as both P413-0 and P416-0.

**Not solved here,** but in [1430](1430-a-store-that-goes-back.md). A store that is put back from a backup forgets keys. The gateway cannot tell that from another signer's use of the same client, which a localnet's command does all the time. A default reference follows from the key, so such a payment can at least be found.
