# G406. Another caller's hold took a payment's status and return out of the inbox

**Found by** a tester of the gateway's fixes. Release 02233261 did not have it.

**How it showed.** A customer funded its payment with a sealed hold that had the UETR as its reference.

**Cause.** Since [1951](../1951-payments-are-the-banks.md), only the first such hold from any account of the bank was a payment.

**Fix.** The first from each account is one. Another caller's counts as the bank's payment only if it carries ISO 20022 to another bank.

**Test.** `another_callers_hold_with_the_uetr_hides_no_payment`.

**Cost.** None.
