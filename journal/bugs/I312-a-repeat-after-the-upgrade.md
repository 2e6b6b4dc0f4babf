# I312. After the upgrade, the repeat of a settled payment got `RJCT`

A tester of the ISO 20022 fixes found it. Four kinds of message that release 02233261 had carried out were rejected when they came again. A message with two business headers was a fifth.

**Cause.** New checks of the business header and the encoding came before the search for the payment.

**Fix.** What lies outside the document can stop a transaction from being sent, but never hides that it was sent before. A false encoding and a second header are now a doubt that each transaction carries, and that fails it only when it is about to be acted on.
A repeat is also compared without the agents that only an `AnyBIC` names, if the payment went where the document itself says.

**Tests,** in `gateway/iso_doubts.rs`: `a_header_with_no_bic_stops_a_new_payment_but_no_repeat_and_no_return`, `a_payment_that_was_taken_under_a_false_encoding_can_be_repeated` and `a_payment_or_return_that_was_taken_without_regard_to_an_any_bic_can_be_repeated`.

**Cost.** A new payment with such a doubt is rejected like any other, so its correction takes a new UETR.

The first test also got `ACSP` for a repeat just after the other bank had got `ACSC`. So the repeat of a held payment now waits for the stream to catch up, and is `PDNG` while the ledger is down.
