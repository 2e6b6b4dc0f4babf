# J645. After a gap, the inbox stopped for good at the return of a waived payment

**Found by** a tester of the gateway.

**How it showed.** From the cursor that the gap's notice named, the inbox gave 503 for good, while `/health` gave 200.

**Cause.** A return's payment is read from the log if the store lacks it, and that read had no way past a waiver.

**Fix.** If the read fails, and the payment is waived and lies before the end of a stored gap of that feed, the return is delivered as `withheld`, with the reason.

**Test.** `the_inbox_passes_the_return_of_a_waived_payment`.

**Cost.** Each reading of such a return waits ten seconds for the entry. Other messages cost no more.
