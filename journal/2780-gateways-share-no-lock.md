# 2780. Gateways share no lock

## The problem

The ledger has stopped a second use of a key since [2500](2500-the-ledger-keeps-the-gateways-keys.md). Yet every gateway of a client
still signed under one lock in the store, and committed each order there before sending it. So a second gateway added nothing, a frozen
one held up the rest, and every order waited for the database.

## What the store still did

It gave out sequences, it kept outcomes, and it made two answers true: after a 202 the order is sent even if its gateway dies, and
after a 404 the key stays unused. Each now has its own means. `spec/handover/src/gateway.rs` models them, with no timer.

| | Means |
|---|---|
| Sequences | A gateway *claims* a block by having the block's first sequence run. A clash costs only a second signature |
| Outcomes | A repeat leads to the first request's entry, which has its terms |
| 202 | The *journal* has only the orders that outlasted a call's wait. Every gateway sends those |
| 404 | The look-up reads the journal, asks the ledger, fences every claimed block, and asks again |

An order that the journal lacks is signed only while a call waits for it, and its sequence is taken before that is checked. So a fence
that follows the call's end stops it. A gateway that knows every claimed block to be its own needs no fence.

The store also showed who had used a key, which caught a renamed caller. The log now has the *roll* of callers' ids, under well-known
tags, and an order asks about the keys of those who have left.

## What was rejected

- **Leases on blocks, in the store.** They need a clock, and a store that is up.
- **Keeping outcomes in the store after the fact.** It would save a repeat its entry, for a write with every order.
- **One lock for the journal.** A frozen writer would hold up the others. Each write has a lock of its own, for which only a look-up waits.

## What it costs

- A 404 beside a busy sibling voids that sibling's requests in flight, which it signs again. Fences are paced so that orders get past.
- A repeat and a look-up need the network.
- The log shows the ids of callers.

## Measurements

Each is one run of `bench/gateway --rate 10000 --seconds 8`, built without LTO, on four cores of a machine with a load of over 200. PostgreSQL was 2 ms away.

| | Settled a second | p50, ms | Gateway's µs for one |
|---|---|---|---|
| 3335fcb7, a folder | 9,850 | 65 | 233 |
| 52ac6b9a, a folder | 9,857 | 48 | 204 |
| 3335fcb7, PostgreSQL | 8,663 | 1,423 | 182 |
| 52ac6b9a, PostgreSQL | 9,848 | 50 | 185 |
| The same with four gateways | 9,856 | 51 | 250 in all |

The later build has other changes to events too. **The aim of 40 µs is missed by far.** The kernel takes a quarter, and no function over 5%. Offered 20,000, it settled 13,100 at 129 µs each, with the load's 4,000 connections all waiting on a network that took 267 ms.
Four gateways were not run to their limit. Their processor time suggests three times one's rate, against an aim of 3.6. The wait beside a frozen sibling is tested, and was not timed.
