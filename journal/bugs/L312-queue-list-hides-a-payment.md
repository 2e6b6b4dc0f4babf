# L312. After the move to version 3, `queue list` hid a payment that could still settle

- **Found by** a tester of the ledger's fixes. A payment queued with a deadline under version 2 left the list after `trust renew`, and its payee then settled it.
- **Cause.** The list took the pinned checkpoint's version for that of every epoch that the client did not know.
- **Fix.** For such an epoch it reads the payment's end from the state. The SDKs' `queued` always did.
- **Test.** `resolving::a_client_that_trusts_only_a_later_epoch_lists_what_the_ledger_would_still_settle`.
- **Cost.** The work of one `queue list --account` for each payer of such a payment.
