# I207. An enquiry about a rejected onward payment got `ACSC`

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** An intermediary's onward pacs.008 was rejected. Its pacs.028 named its own message and `TxId`, and got the status of the leg that it had received.

**Cause.** An enquiry read neither the gateway's rejections nor the ids that it was given.

**Fix.** A rejected leg counts as a leg. A received payment answers only if it has each id that the enquiry gives. An `OrgnlMsgId` that is no delivery's means the bank's own message, even one that has yet to come, unless the enquiry names the payer's bank.

**Test.** `an_enquiry_about_an_onward_leg_never_gets_the_status_of_the_leg_that_was_received`.

**Cost.** An enquiry with a wrong id gets `PDNG` and `NOOR`.
