# K5007. A second payment with a used `TxId` got `ACSC`, and was not paid

**Found by** a reader of the known issues, and shown by a tester of ISO 20022. A standing order was sent in two months with one `TxId`, no UETR and no date. The second got the first one's `ACSC`.

**Cause.** A payment with equal elements was a repeat, in whatever message it came.

**Fix.** Nothing tells such a payment from a repeat in a new message. `RJCT` would be false of the repeat, and paying would pay that twice. So it gets `PDNG` with `AM05`, and is told what to do in either case.
It is still a repeat if it keeps its `CreDtTm`, or has an `IntrBkSttlmDt` or an `AccptncDtTm`, as every payment of SEPA's does. A payment that one message lists twice had the same fault, and its second copy now gets that `PDNG` too.

**Cost.** A sender that gives no date, and stamps each repeat anew, must ask with a pacs.028.

**What stays.** A second debtor's bank that uses the `TxId` still gets `RJCT` with `AM05`. That answer is true and final, but the tester's script wants the payment placed, and so still shows the bug.
I designed that, with a second UETR that also follows from the `DbtrAgt`, and did not build it. 2f0f3bd6 ended no key when it gave `AM05`, so a duplicate of any payment that it rejected would then be paid. It would take a proof that the first payment is younger than the bank's last old gateway, and an index of the payer's own ids for recalls and enquiries.

**Test.** `a_payment_that_may_be_a_second_with_its_id_never_gets_the_status_of_the_first`, in `gateway/iso_naming.rs`.
