# 2501. Importing a gateway's old keys

## The problem

[Tags](2500-the-ledger-keeps-the-gateways-keys.md) guard only what is signed with them. The keys of 486dc0ef and 02233261 were guarded by a search of the log, partly by likeness, and by a read of each former store for every order. Keeping those beside the tags would have kept their faults.

## The design

The gateway gives each old key its tag once, by a request that does nothing and names the old sequence. It then uses a well-known tag, and takes no order without that. `spec/handover/src/gateway_import.rs` models the order of the steps, and finds each of five planted flaws.

| An old request | Is imported |
|---|---|
| In a store, with its key | Under the key's tag |
| Only in the log, by 486dc0ef | Under the tag that it shows. With a deadline of its own it shows only half, and gets a short tag |
| Only in the log, by 02233261 | Under a tag of its reference, which may follow from its key. It may also be the caller's own, so the operator must give it up too |
| Pending | As whatever the fence left of it. If it lost its sequence, it is sent again with its tag, unless a request with no key came later |

The ledger does not hold an order against a short tag. So further well-known tags say that a client has any, and its orders then look those up first, in the index if that is whole.

## How it was checked

The binaries of both releases each wrote a folder and a database with 10,000 orders. Each store was imported through four or five kills in under 5 s, and every key then had its first answer from an empty store. In one run a gateway of 486dc0ef took orders on the same database as the import began. It answered 200 to 1,438 and 503 to 320, and each of them was paid once. ISO 20022 payments, acceptances and rejections of both binaries also kept their statuses, from the imported store and from an empty one. The tests keep smaller stores from the same script.

## Options that lost

- **Importing at every first start.** The import needs a fence, which voids what other programs have signed as that client, and a localnet's gateway shares its client with the command. So a gateway with an empty store, in a network with no predecessor, waits for its first keyed call.
- **A cursor for the progress.** The reader may add a request behind it. One row for each imported tag takes 17 bytes, and serves for every source.
- **A flag that gives up whatever is missing.** That is J662 again: a flag that is left in the file, and a node that is briefly without a segment, would free sound keys. The setting is instead a hash of the list that the operator was shown.
- **Asking a node for any receipt in a range,** to find the exact end of a gap. That call looks only at the window above the floor. The gap is sampled instead, 64 sequences at a time, so a short run of sound requests inside it can be listed as missing.

## A wrong guess

The new counter was meant to be longer than any old one, so that an old gateway on the same database could not read it. Its empty form had exactly the old one's 35 bytes, and every restart failed. A unit test now holds the two lengths apart.
