# I5006. A return had one payment's UETR and another's `TxId`

**Found by** a tester of ISO 20022. The payment with the UETR had no `TxId`. The return settled, and the payer was given the false id.

**Cause.** An id that the payment lacks contradicts nothing, and so was never checked.

**Fix.** Such an id is looked up. If another payment between the same banks has it, the transaction fits two, and gets `RC01`.
To refuse every such id would break systems that must always fill `OrgnlTxId`. To count every bank's payments would let a stranger hold answers up. To leave the id out of the delivery would still move the money against a payment that may not be meant.

**Cost.** A search of the index of ids, only for a transaction that gives an id which its payment lacks.

**What stays.** A payer has no index of its own ids, so a recall is held only against its payments that had no UETR. A recall moves no money.

**Test.** `one_payments_uetr_with_anothers_id_moves_neither`, in `gateway/iso_naming.rs`.
