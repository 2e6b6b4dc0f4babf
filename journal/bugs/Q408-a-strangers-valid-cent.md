# Q408. A stranger's valid cent answered an enquiry with `RJCT`

**Found by** a tester of the gateway.

**How it showed.** A bank asked by a UETR alone, got the `RJCT` of a cent that another bank had offered under it, and its own payment was then placed.

**Cause.** Such an enquiry may mean a payment that was received, or one of the bank's own that has yet to come.

**The first attempt.** A fix was built that ended the UETR for the bank's own payments before it gave that `RJCT`, so that the answer was true either way. A tester showed that it spoilt a payment which came again by another route, in plain use (G401, G405), and it was undone.
To answer `PDNG` would break each payee that asks by the UETR alone, as 02233261 allows. The answer does name the delivery that it is about, and an enquiry that names the bank's own message is safe.

The gateway has seen the same messages whether the enquiry means the cent or a payment that has yet to come. So it must withhold a true `RJCT`, or refuse whatever the bank later pays under that UETR, or do as it does.

**It was worse than listed.** A stranger's accepted cent gave a false `ACSC`. So did a payment from the very bank that the enquiry named, with the same ids.

**Fix.** An enquiry means the bank's own payment, unless it names a delivery. Otherwise it gets `PDNG`, and is told how to name one. Payees that asked by a UETR must change, which the changelog says ([2531](../2531-references-and-statuses.md)).

**Test.** `a_rejection_that_answers_a_bare_enquiry_holds_for_the_banks_own_payment_too`.
