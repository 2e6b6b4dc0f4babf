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

**What stays open is a proved limit.** Release 02233261 signed a keyed payment just as one with no key, so one log needs opposite answers ([2400](../2400-which-like-payments-are-doubted.md)).
A key of 486dc0ef also leaves no trace if the import has neither its folder nor its entry: the history is waived, which the import reports, or is of an earlier network, or a signed file settles after the import.

**Tests.** In `sdk/faults`, `test_a_key_of_486dc0ef_whose_outbox_was_left_out_pays_once`, `test_a_killed_import_loses_no_half_…` and `test_no_key_of_486dc0ef_pays_again_although_its_outbox_was_left_out`, which runs on that release's own files. `test_an_old_key_whose_outbox_was_left_out_pays_once` is expected to fail. The model is `spec/handover/src/importing.rs`.
