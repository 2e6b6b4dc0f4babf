# 1520. A salt in the state

**Problem.** H140, from [1401](1401-a-service-sees-only-its-own.md#what-a-proof-gives-away). A credential that may only pay is shown ledger heads and Merkle paths, and could confirm a guess of all that one hash covers.
A test found a payment's amount in a thousand tries. Listing what each shown hash covers found more than that entry had:

| It is shown | Which confirmed |
|---|---|
| The state root, and the last sibling of any proof | Every account at once |
| `effects_hash` | All that one block changed. A service that pays its rival one cent, in a block of its own, has the rival's balance to guess |
| The siblings beside its window | One client's feed, and so which of its accounts each entry named |
| Siblings over the heap | A few holds, or one bank's allowances and what each has spent today |
| A sibling in its receipt, and the log root | An expired hold. 1401 said that entries hold signatures, and this one has none |
| The leaf of its window | A feed's count and chain, in the clear, if the segment began in the middle of a leaf |

## Options

| Option | Verdict |
|---|---|
| Show the role no state proofs | It would take a node's word for the directory's encryption keys, and the head would still leak |
| Salt every leaf, or mask siblings | An upgrade would rehash the whole state, and every verifier and state sync would change. Not built |
| The XOR of all signatures, as 1401 suggested | It is work for each transfer, and it is unsound. Effects list only changed words, and a service can choose its own requests so that their XOR is zero |
| A salt from the log's root or frontier | Every receipt shows those |
| One salt among the accounts, and nothing else | It passes H140's test, and leaves the last four rows above |
| **A hash chain over each block's first request, and salts derived from it** | Chosen. [records.md](../docs/reference/records.md#the-salt) has the rules |

**Its place** is the record after the last account. 1401 ruled that out for the sake of the first release's SDKs, but they cannot read protocol 2 anyway. It needs no third file in the store, and state sync,
audit, backup and recovery carry it as they do any record. A verifier changes in two ways: a record with no currency is no account, and an expiry has a second form.

**It begins secret,** from the founders' proofs of possession. Otherwise a service that sent a new network's first requests would know the salts that those gave to feeds, which never change.
A feed's salt is written once because a fresh one would add about 22 bytes of effects for each feed in each block, which is a cost for each transfer.

**It goes by the block's time,** since a replay may divide a block. For the same reason feeds are extended straight after the expiries, as well as at the end.

**Holds and notes** had little room. A hold's slot had two spare bytes at worst, and has ten now that the day of its allowance is in the unused half of `place`. That also covers slots from protocol 1.
A note has seven, so its segment shares an aligned subtree with a salt instead. The gaps are holes in a sparse file.

## Attacking it

`ledger/tests/rules/salt.rs` gives the guesser a ledger of its own, genesis, and every request but for one signature. It counts the hashes and records, shown to any of 56 clients, that agree with a right guess and not with a wrong one.
Each part was then switched off by itself, and each of those is now a planted bug.

| Switched off | Founded at version 2 | Upgraded |
|---|---|---|
| Nothing | 0 | 0 |
| Taking in the signature | 3,011 | 3,043 |
| The step before expiries | 2 | 2 |
| The salt of an expiry | 2 | 2 |
| of a feed | 614 | 988 |
| of a hold | 0 | 64 |
| of notes | 346 | 320 |
| Aligning notes | 0 | 160 |
| Aligning clients | 36 | 0 |

The zeros in one column are luck of the layout, so one history alone would have missed up to two parts.

## Cost

Execution and commit on one core of a shared machine, with 200,000 accounts and 2,000 clients. The two versions took turns block by block in one process. These are the medians of three runs.

| Transfers in a block | Version 1, µs | Version 2, µs | More bytes of effects |
|---|---|---|---|
| 1 | 17.0, 13.6, 17.7 | 17.6, 14.0, 18.2 | 27 |
| 100 | 198, 199, 261 | 199, 200, 264 | 26 |
| 2,000 | 2,653, 2,986, 2,873 | 2,662, 2,981, 2,860 | 25 |

No request, receipt or proof of a transfer grew.

## What is left

- **H142.** A salt hides what a hash covers, and not that it changed. The lowest siblings of a window cover one, two or four clients' feeds, so a service that polls sees when those are paid.
  A cure would move the feeds far from the windows, which changes the addresses that every SDK computes, and cannot move those of an existing network.
- The role is still shown, in the clear, the log's length, each supply, the count of open holds and seven other clients' sequences. The queue of holds has no salt, and holds only numbers and deadlines.
- **Protocol 1 is as it was,** since its roots must not change. After an upgrade, a feed or a hold's slot has no salt until it is next written, and a segment of clients that began in the middle of a leaf stays there.
- After an upgrade, or for a service that has `genesis.json`, the salt is secret only from the first block that begins with a request of someone else's.
- Whoever may read the log knows the salts, and needs no guess. A credential that loses that right has lost the chain after one such block, but still knows the salts of the feeds and notes that there were.
