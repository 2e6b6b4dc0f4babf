# K209. A lost outbox, or a second host, paid a key again

**Found by** the authors, who wrote it into the manual. It was reproduced by a tester of the command and the SDKs.

**How it showed.** One key paid three times: once, again after `outbox/` was deleted, and again from another folder.

**Cause.** Only the folder knew which sequence a key had.

**Fix.** Each keyed request carries a tag of its key, and an outbox reads its sender's receipts before it sends a request that has no entry. See [1760](../1760-an-outbox-reads-its-keys-from-the-log.md).

**Still open.** A request that another folder has signed above a gap, and that has no entry yet, can settle after this folder has paid the key. No client can see it, so only a rule of the ledger could stop it. A key that was called off is also free again once its folder is lost, since a void has no tag.

**Test.** `test_a_lost_outbox_finds_its_keys_in_the_log` in `sdk/faults/test_outbox.py`. The open part is `test_a_key_that_is_in_flight_above_a_gap_is_not_paid_by_another_host`, which is expected to fail.

**Cost.** See [1760](../1760-an-outbox-reads-its-keys-from-the-log.md).
