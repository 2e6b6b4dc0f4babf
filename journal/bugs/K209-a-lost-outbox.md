# K209. A lost outbox, or a second host, paid a key again

**Found by** the authors, who wrote it into the manual. It was reproduced by a tester of the command and the SDKs.

**How it showed.** One key paid three times: once, again after `outbox/` was deleted, and again from another folder.

**Cause.** Only the folder knew which sequence a key had.

**Fix.** The first fix had an outbox [search the log](../1760-an-outbox-reads-its-keys-from-the-log.md). That missed a request in flight, and a call-off. From protocol version 3 on, the ledger executes each key once ([2000](../2000-the-ledger-keeps-keys.md)). `void` gives its request the tag of the key that its outbox has under that sequence. An outbox that meets a plain void sends a tagged one before it reports the call-off.

**Still open.** If the void comes from another folder, and the key's folder is lost before its next call, the key is free. No fix is possible: `--sign-to` has sent nothing, so the log and every folder that is left are the same whichever key was signed. To refuse that key would be to refuse all keys after any void. Nothing pays twice, and no call under the key has had an outcome. `void --idempotency-key` names the key, and so ends it from any host. Under version 2 no key is taken any more ([2510](../2510-import-old-keys-once.md)).

**Test.** In `sdk/faults`, `test_a_key_that_is_in_flight_above_a_gap_is_not_paid_by_another_host`, and the tests of `test_ledger_keys.py` that name K209. `test_any_host_calls_off_a_key_by_its_name` has the void by key. The open part is `test_a_key_that_was_called_off_stays_so_when_its_folder_is_lost`, which is expected to fail.

**Cost.** See [2000](../2000-the-ledger-keeps-keys.md).
