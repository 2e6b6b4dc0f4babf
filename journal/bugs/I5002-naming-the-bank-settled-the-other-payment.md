# I5002. An answer that named the bank settled the other payment

**Found by** a tester of ISO 20022. One bank sent two payments with one `TxId`, one with a UETR and one without. An acceptance by that id got `RC01`, and the advice to name the bank. With the bank named, it settled the payment that was not meant.

**Cause.** A named bank gave the UETR at once, and skipped the search for payments that had come with their own.

**Fix.** [One function](../3441-one-function-resolves-a-reference.md) chooses among all the payments that have the id. If one bank sent them all, its advice is to name the delivery.

**Cost.** A bank that answers by `OrgnlTxId` and `InstdAgt` now keeps the index of ids too, so its gateway opens each payment once more.

**Test.** `an_id_that_fits_two_payments_of_the_named_bank_moves_neither`, in `gateway/iso_naming.rs`.
