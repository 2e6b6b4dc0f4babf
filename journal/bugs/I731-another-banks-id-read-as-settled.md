# I731. A payment that was never made read as settled

**Found by** a tester of ISO 20022.

**How it showed.** A member served two banks, and both used one `TxId` with no UETR. The second payment got `AM05`. An enquiry that named the second bank in `OrgnlTxRef/DbtrAgt` then got `ACSC`, and a recall and a return that named it reached the first bank's payment. An acceptance could name any `DbtrAgt` or `CdtrAgt`.

**Cause.** Of `OrgnlTxRef`, only the amount was held against the payment. SEPA's ids are unique only together with the debtor's bank.

**Fix.** A payment's ids include the BICs of those two agents, and a reference must fit them. They are remembered with the other ids, so no further seal is opened. Only the sender's gateway checks this, so what was delivered before stays so.

**Test.** `a_message_about_another_banks_payment_with_the_same_id_reaches_none`.
