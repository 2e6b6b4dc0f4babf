# E205. A queued payment settled after its deadline

- **Found by** a tester of the clients. `queue add --deadline 2s` was paid 6 s after that.
- **Cause.** The deadline bound only the queuing.
- **Fix.** The payment ends at the earlier of its seconds and its deadline. This takes [protocol version 3](../1821-protocol-version-3.md). The three resolvers leave such a payment out under any version. Lists of the queue show the end that the ledger goes by.
- **Test.** `version_3::a_queued_payment_ends_at_its_requests_deadline`.
- **Cost.** A program that gives every request a short deadline must give a queued payment a longer one.
