# S702. An old key that no imported outbox has can pay again

**Found by** the author of the import, as what it leaves of [S447](S447-a-host-that-is-not-yet-upgraded.md) and [S450](S450-keys-after-an-export.md).

**Cause.** Only its folder knows a key from before protocol version 3. If that is lost, or is left out of the import, the ledger never gets the key's tag. So it is with a key that 02233261 uses afterwards, from a folder that the import has not barred.

**It is open, and no rule can close it for 02233261.** That release signed a keyed payment just as one with no key, so one log needs opposite answers ([2400](../2400-which-like-payments-are-doubted.md)). A key that 486dc0ef used under version 2 has half of its tag in the log, and that release found it there. This one does not, which is a cost of [2510](../2510-import-old-keys-once.md). To keep those halves on the ledger was not tried.

**Test.** `test_an_old_key_whose_outbox_was_left_out_pays_once`, in `sdk/faults`, is expected to fail.
