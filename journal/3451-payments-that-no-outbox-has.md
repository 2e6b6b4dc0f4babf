# 3451. Payments that no outbox has

## The problem

Release 0.2.0 signed a keyed payment just as one with no key. If its outbox was left out of the import, the key paid again ([S702](bugs/S702-an-old-key-in-no-imported-outbox.md)). Release 0.3.0 had called such a key unknown, by searching the log from each folder, which [2510](2510-import-old-keys-once.md) removed.
The rule to keep: with any subset of the outboxes each key pays once or is refused, and with all of them the import finishes.

## The options

| Option | Verdict |
|---|---|
| Stop at each request that no folder has, until the operator gives the list up | Every payment with no key is such a request, so nearly every import would stop. An operator who has lost an outbox must give up too, and the key then pays again |
| Enter each such payment's reference as a tag, since the usual reference is the key's tag | No question is needed later. It misses a key whose payment had a reference of its own |
| **Enter a tag of each such order, and have folders ask about each new order** | Chosen. It is the halves' mechanism, so a folder never reads the log, and the tags outlive waivers and exports |

## What it costs

It falls only on a client that imports, and that has payments in no outbox.

- The import takes one entry and one tag for each different order. It stops beyond 65,536, which is 1.6% of a member's least quota of tags.
- Each new key takes one more entry and one more round trip. That was counted, and not timed.
- A standing order with a fixed reference, which once paid with no key, is unknown under every new key.

`--all-outboxes` is the operator's word that nothing is left out, and avoids all three. It is not the default, since the default must not pay twice.
