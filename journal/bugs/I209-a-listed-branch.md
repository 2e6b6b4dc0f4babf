# I209. A payment for a listed branch went to its head office

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** BANKDEFF500 was a member with no account in euros. A payment for it got `ACSP`, and was delivered to BANKDEFFXXX, which is another member.

**Cause.** The gateway fell back on the head office after any failure to find the account. One error stood for both an unlisted BIC and a missing account.

**Fix.** It falls back only if a fresh copy of the directory has no bank with that BIC. Otherwise the payment gets `CNOR`.

**Test.** `a_payment_for_a_listed_branch_never_goes_to_its_head_office`.

**Cost.** None.
