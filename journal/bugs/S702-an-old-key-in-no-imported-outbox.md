# S702. An old key that no imported outbox has can pay again

**Found by** the author of the import, as what it leaves of [S447](S447-a-host-that-is-not-yet-upgraded.md) and [S450](S450-keys-after-an-export.md).

**Cause.** Only its folder knows the text of a key from before protocol version 3. If that is lost, or is left out of the import, the ledger never gets the key's tag. So it is with a key that 02233261 uses afterwards, from a folder that the import has not barred.

**It is fixed for 486dc0ef,** where it was a regression of [2510](../2510-import-old-keys-once.md). That release signed half of the tag as the nonce. The import now reads the sender's past once, and enters a tag for each half whose request no folder has. Nothing is compared by likeness.

| How a folder learns of the halves | Verdict |
|---|---|
| It reads the past itself, as 486dc0ef did, or just the import's entries | No cost for each key. But a new folder could take no key after an export or a waiver, since those receipts are gone |
| The sender uses halves as its tags from then on | No question is needed, but every tag that it has already would have to be entered again |
| Every sender asks about each new key's half | It doubles everyone's entries for the sake of a few |
| **Only a sender whose import found one asks** | Chosen. Tags outlive exports and waivers. The import's last tag says which kind it was, so no other sender sends anything more |

The cost falls on a sender that lost or deleted such files, or whose hardware key signed random nonces with deadlines, which look the same: one more entry and round trip for each new key.

**It is fixed for 02233261 too,** where 486dc0ef had called such a key unknown. That release signed a keyed payment just as one with no key, so the import enters a tag of each order that no folder accounts for, and a key with that very order is unknown ([3451](../3451-payments-that-no-outbox-has.md)). Waived history now stops the import until it is given up ([K5004](K5004-an-import-passed-sound-history.md)).

**What stays open** leaves no trace that the import could read, or comes after it:

- 02233261 uses a key after the import, or a signed file of either release settles then, from a folder that was left out.
- The key paid on an earlier network, and its folder is left out.
- 02233261 signed it with a hardware key and a deadline, and its folder is left out. Its random nonce passes for a half.

A key of 02233261 whose folder is left out can also pay another order, and `void` calls it off although it has paid, since only the same order leads to it.

**Tests.** In `sdk/faults`, `test_a_key_of_486dc0ef_whose_outbox_was_left_out_pays_once`, `test_a_killed_import_loses_no_half_…`, `test_an_old_key_whose_outbox_was_left_out_pays_once`, and one on each release's own files in `test_old_outboxes.py`. `test_a_key_that_the_oldest_release_uses_after_the_import_pays_once` is expected to fail. The model, `spec/handover/src/importing.rs`, has the halves and not the orders.
