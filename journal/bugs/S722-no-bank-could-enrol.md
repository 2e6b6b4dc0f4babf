# S722. No bank could enrol on an older network

**Found by** a tester of the outboxes' import.

**Cause.** `validator enrol` keeps its first two requests under idempotency keys. So it failed below protocol version 3, and on any network that began before it or from an export. The advice was an import for a client that did not exist yet.

**Fix.** Neither request moves money. Where the ledger cannot guard their keys, the command signs them with no tag and keeps them in its outbox, as 02233261 did. Until an import, a rerun from another folder there makes a second client and account, which are empty.

**Test.** `test_a_bank_enrols_before_any_import`, in `sdk/faults`.
