# I211. After a change of settlement account, the repeat of a settled payment got `RJCT`

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** A bank moved to a new account, and gave its caller only that. The repeat of a settled pacs.008 got `RJCT` beside its UETR.

**Cause.** The gateway looked for the first payment with the caller's eyes, and took what was hidden from the caller for absent.

**Fix.** A UETR, and a return's `RtrId`, are looked for in all the bank's accounts. An exact repeat gets the true status, and any other transaction gets `AM05` with no UETR.
A pacs.028 shows no knowledge of the payment, so a caller that lacks the account still gets `PDNG` and `NOOR`, which tell it to send the payment again.

**Test.** `a_settled_payment_and_a_settled_return_stay_so_when_their_bank_moves_to_another_account`.

**Cost.** None.
