# I704. "Accepted without posting" reached the payer as plain `ACSC`

**Found by** a tester who played a bank.

**How it showed.** The payer was told neither `ACWP` nor its reason. A later `BLCK` got `ACSC`, and was never delivered.

**Cause.** Six codes became one bare acceptance, and any status after the end of a hold was only looked up.

**Fix.** An acceptance that says more than the ledger shows carries its pacs.002, and a later status goes as a message ([2531](../2531-references-and-statuses.md)).

**Test.** `a_status_reaches_the_payer_as_it_was_given_and_once`.
