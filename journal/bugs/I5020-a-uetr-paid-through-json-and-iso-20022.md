# I5020. A UETR that had just been used in JSON was paid again

**Found by** a tester of ISO 20022. A bank sent a pacs.008 as the details of a JSON hold, and at once sent the same UETR in ISO 20022 by way of another bank. Both settled.

**Cause.** The two orders had different keys. Only the events showed the first, and they trail.

**Fix.** A call [begins at the ledger's head](../3440-one-way-in-to-the-iso-20022-desk.md). That does not cover a hold that is pending, or two calls at once, or the other order. So a JSON hold that carries a payment to another bank first ends its UETR's key, with a code of its own (`iso/in_json.rs`). It gets 400 if ISO 20022 has that key, unless its own key already has an order.

My first design ended the key with `AM05`. An ISO 20022 twin would then have got `RJCT` while the hold was on its way, and `ACSP` a moment later. With its own code, the twin gets `PDNG` until the hold is in the log.

**Cost.** Such a hold takes one more entry and one more round of consensus, and gets 503 and not 202 while the ledger is down. No other order pays anything. If the hold fails, its UETR stays `PDNG` in ISO 20022.

**What stays.** Two JSON holds under two idempotency keys are two orders, whatever their details. A hold that another program signs is seen only once it is in the log.

**Test.** `a_uetr_pays_through_json_or_through_iso_20022_and_never_through_both`, in `gateway/iso_naming.rs`. Two older tests made a duplicate through JSON, and now make it with `epochal hold`.
