# A203. A key that was reused with other details gave the first receipt

**Found by** a tester who checked a record of calls against the promises.

**How it showed.** A payment to Bob exited 0 with the receipt of one to Alice. Only the reason and the sealed details differed.

**Cause.** No two seals are alike, so all three outboxes compared only the bare operation.

**Fix.** They compare the reason too. A seal carries its text's digest in memory, and the outbox keeps that beside the request. Texts that cannot be compared make the call unknown. A request that an earlier release stored has no digest and must still give its receipt, so only its reason and its text's length are compared. [1760](../1760-an-outbox-reads-its-keys-from-the-log.md) has the other options.

**Test.** `test_a_key_is_refused_for_another_reason_or_other_details` in `sdk/faults/test_outbox.py`.

**Cost.** A keyed payment with sealed details syncs one more file. Whoever can read the outbox can confirm a guess of the text.
