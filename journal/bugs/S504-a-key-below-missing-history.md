# S504. A key with no tag pays again if nodes lack later history

**Found by** a developer who followed a tester's lead.

**How it showed.** On a network that began with protocol version 3, a payment was made as 02233261 makes a keyed one. The node then lost a later segment, which nobody waived. A new folder paid the key again.

**Cause.** Since [S319](S319-a-waiver-stops-keyed-payments.md), the search ends for good at a receipt that nodes say is gone. So it does in an earlier release's folder, below that folder's last signing.

**It is open.** To read on past what is missing takes a timeout for every 64 receipts, and would still miss a key among them. To stop is S319. The proof of a window does not show the waivers, and a credential that only pays can read no other.

**An attempt.** A search that never skips was built in Python. It passed this test, and then no new folder took any key after a waiver, under either version, and nor did an earlier release's. Where the key's own entry is gone, the two cases look the same to a client, so a rule can only choose between this bug and S319 ([2400](../2400-which-like-payments-are-doubted.md)). A key that is still readable below the gap could be found, and that was not built.

**Test.** `test_an_earlier_releases_key_below_missing_history_is_not_paid_again`, in `sdk/faults`, is expected to fail.
