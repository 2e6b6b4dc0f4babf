# I312. After the upgrade, the repeat of a settled payment got `RJCT`

A tester of the ISO 20022 fixes found it. Four kinds of message that release 02233261 had carried out were rejected when they came again.

**Cause.** New checks of the business header and the encoding came before the search for the payment.

**Fix.** It is partial. A header with no BIC now stops only a payment that is about to be routed, and never a repeat or a return.

**Tests,** in `gateway/iso_doubts.rs`: `a_header_with_no_bic_stops_a_new_payment_but_no_repeat_and_no_return`, and the expected failure `a_payment_that_was_taken_under_a_false_encoding_can_be_repeated`.

**Cost and limits.** Two kinds are still open, and no fix for them was tried. UTF-8 that is declared as Latin-1 is refused whole. A repeat whose header names another bank by `AnyBIC` gets `AM05`, since it now reads as a payment to that bank. Neither has a UETR beside it, and a pacs.028 gives the status.

The first test also got `ACSP` for a repeat just after the other bank had got `ACSC`. So the repeat of a held payment now waits for the stream to catch up, and is `PDNG` while the ledger is down.
