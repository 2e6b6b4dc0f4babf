# Q602. What was rejected for one caller was paid once that caller had the account

**Found by** a tester of the gateway.

**How it showed.** A caller without the account got `RJCT` for a pacs.004. The bank returned the money under a new `RtrId`, and gave that caller the account. A duplicate of the first then settled too. A pacs.008 did the same.

**Cause.** The fix of [I503](I503-a-rejected-return-was-paid.md) looked for the caller's own rejection only while another caller had the payment. For a pacs.008, none was recorded.

**Fix.** Both kinds record it in one place, and always look for it before their order.

**Test.** `what_was_rejected_for_one_caller_stays_so_once_that_caller_has_the_account`.

**Cost.** Each ISO 20022 payment and return reads the store once more, and passes the signing lock twice. It asks the ledger nothing more. That was not measured. A payment that is rejected so takes an entry.
