# K204. A gateway with no decryption keys answered `PDNG` to the repeat of a settled payment

**Found by.** A first reader of the guides.

**How it showed.** The payer's gateway sent a pacs.008, and could not open it again. The payee's gateway withheld good payments for the same lack.

**Cause.** A repeat was recognised only by opening the first payment.

**Fix.** Without the key, the gateway makes the order again and compares it with the stored one. If they are the same, it gives the status that the ledger proves. The payee's half is [I205](I205-outcomes-skipped-without-a-key.md).
A repeat under a new `MsgId` cannot be told from another payment without the key, so it stays `PDNG`, and the reason names the setting.

**Test.** `a_gateway_with_no_keys_knows_the_repeat_of_its_settled_payment_from_another_payment`.

**Cost.** None.
