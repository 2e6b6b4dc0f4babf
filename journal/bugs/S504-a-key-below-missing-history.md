# S504. A key with no tag pays again if nodes lack later history

**Found by** a developer who followed a tester's lead.

**How it showed.** On a network that began with protocol version 3, a payment was made as 02233261 makes a keyed one. The node then lost a later segment, which nobody waived. A new folder paid the key again.

**Cause.** Since [S319](S319-a-waiver-stops-keyed-payments.md), the search ends for good at a receipt that nodes say is gone. So it does in an earlier release's folder, below that folder's last signing.

**What failed.** A search that never skips took no key at all after a waiver, which was [S319](S319-a-waiver-stops-keyed-payments.md).

**Fix.** Nothing searches the log. The import reads the keys from the folders, and one whose receipt is gone is unknown for good ([2510](../2510-import-old-keys-once.md)).

**Test.** `test_an_import_ends_although_history_is_missing_and_frees_no_key`, in `sdk/faults`. It begins with version 2, since the real command of 02233261 signs nothing on a network that began with version 3.
