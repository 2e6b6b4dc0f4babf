# I5001. A hold within the bank hid a later payment from its payer

**Found by** a tester of ISO 20022. A bank earmarked money under a payment's UETR, with a sealed hold to another of its accounts, and then sent the payment. Its inbox had neither the outcome nor a return.

**Cause.** A payer's history counted only the first sealed hold from each account. The search before sending passed over that hold, so the payment was sent and never known.

**Fix.** It counts the first from each account to each bank, which mirrors what each payee counts. That also shows a payer the second leg of [I5020](I5020-a-uetr-paid-through-json-and-iso-20022.md), where an earlier release paid one. An inbox that is read again gains the messages that were hidden.

**Cost.** One more cached look-up of an account's bank for each hold.

**Test.** `a_hold_within_the_bank_hides_no_later_payment_from_its_payer`, in `gateway/iso_naming.rs`.
