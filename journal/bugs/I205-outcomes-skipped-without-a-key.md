# I205. Without a decryption key, the inbox passed over outcomes and returns

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** A bank listed a new key before its gateway had it. Two pacs.002 and a pacs.004 gave no message, and the cursor moved past them.

**Cause.** Details that could not be opened were treated like details that are not ISO 20022.

**Fix.** The ledger refuses a seal that leaves a bank out, so a missing key is always the gateway's own lack. It is now an error. The inbox gives the messages before that event, and then HTTP 503 with the event's cursor.
The same mistake left details out of statements, refused good acceptances with `NOOR`, and hid a settled return from its repeat. Those now give no answer too.
To deliver `withheld` was the other option. It would still have moved the cursor past a good payment.

**Test.** `an_inbox_stops_at_what_its_gateway_has_no_key_for_and_goes_on_once_it_has`.

**Cost.** A bank that has lost a key for good must step past each such event by its cursor, and take that period's statements in JSON.
