# I206. A flawed duplicate got `RJCT` beside the UETR of a payment that settled

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** One message had a sound payment and two flawed copies. The report had `ACSP`, `RJCT` and `RJCT` beside one UETR.

**Cause.** All the transactions ran at once, and the copies looked for an order that was not stored yet.

**Fix.** A refusal names the UETR only if it has ended the key ([1740](../1740-a-rejection-ends-its-key.md)). Payments with one UETR in one message also run in turn, so the first stands.

**Test.** `flawed_copies_in_the_message_of_a_payment_are_refused_without_its_uetr`.

**Cost.** A channel for each transaction.
