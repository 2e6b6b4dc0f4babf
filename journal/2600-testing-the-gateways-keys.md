# 2600. Testing the gateway's keys and waivers

A tester ran the binaries of 486dc0ef and 02233261 on two validators, with a folder and a database, and then upgraded them.

## What broke

Four ways let an old key pay again: [G721](bugs/G721-a-former-store-that-had-not-read-its-log.md), [G722](bugs/G722-a-store-goes-back-under-its-import.md), [G723](bugs/G723-a-renamed-callers-imported-key.md) and [G724](bugs/G724-an-old-uetr-after-an-export.md). A settled return was rejected in [G725](bugs/G725-a-settled-return-is-rejected-after-an-export.md). The advice for an imported key misled in [G726](bugs/G726-an-import-reads-as-unpaid.md). All are fixed. No key that this release first signed paid twice.

## What held

- Payments, holds, answers, returns, messages and ISO 20022 of 486dc0ef, with and without deadlines, half of them from a lost store. Each kept its outcome through the import, protocol version 4 and an empty store, and paid nothing after one export or two. The command paid as the same client between them.
- Ten callers repeated 1,772 keys, and 2,039 with 02233261. Meanwhile the nodes were upgraded, the old gateway ran on beside the import, the new one was killed 16 times, a second one had a store of its own, and a dump of the old format was loaded. Each key paid once and had one answer.
- A waiver that 486dc0ef made, with two endpoints. While it covered two of three lost entries, the feed stalled at the third. Then exactly those three were passed. An order that a backup had as pending, and whose entry was waived, got 409.
- Eight kinds of missing or damaged `tags.bin` each stopped `assemble`, `install` and `audit` with an error that names the file. Founded and joined nodes kept statements.

## Left as it is

- `join --accounts-csv` does nothing, and does not say so, for a home that has already joined without it.
- After a run of missing requests, the import lists the next ones as having no key, even if they show it. It still imports them, so the list is only too long.
- G705 stays. The new ledger has nothing of the old log against which a former store could be held.

## The changed tests

The tester read the changes to the gateway's `cursors`, `harness`, `other_network`, `restores`, `untagged`, `iso_whose`, `waivers` and `waived_keys`, to `upgrading`, and to the node's `auth.rs`. One check had been lost: that `?new=true` passes only what the caller was told of. G723's test has it again.

`no_delivery_has_the_id_of_an_earlier_networks` had a former store that was never used, which now stops the import. That store takes one order first.
