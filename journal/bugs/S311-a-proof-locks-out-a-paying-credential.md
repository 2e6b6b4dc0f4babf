# S311. One return locked a credential that only pays out of every new key

Found by a tester of the clients.

**How it showed.** Each new key was unknown for good, in all three clients.

**Cause.** An outbox had to read every receipt of its client's, and nodes refuse such a credential a `ProvePayment` or a `SettleNet`.

**Fix.** A credential that may read a sender's sequences is refused only those two, so the outbox passes over a used sequence that is `FORBIDDEN`. No receipt backs that, so it is not written to `used`.

**Test.** In `sdk/faults`, `test_a_credential_that_only_pays_is_not_stopped_by_its_clients_proof`.

**Cost.** Each process asks once more for each such receipt. That credential cannot find a lost key whose operation was one of the two.
