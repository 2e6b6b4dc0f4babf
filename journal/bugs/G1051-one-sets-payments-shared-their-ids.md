# G1051. The pacs.009s of one netted set were reported under each other's ids (fixed)

**Found by** [a tester of the gateway](../3110-testing-the-gateway-and-the-treasury.md). No release had it.

**How it showed.** Two pacs.009s with `?rtgs=true` settled in one set. The pacs.002 of the second had its own UETR, but the `EndToEndId`, `TxId` and `MsgId` of the first, which could be another bank's. A bank that matches by those ids would book the wrong payment.
A false message in such a set could also pass for checked.

**Cause.** The gateway remembers the ids of each message that it has checked, and did so by the entry's position. A hold is alone in its entry, but a set has up to 512 payments.

**Fix.** It remembers them by line. Two more places took every payment for a hold:

- A pacs.028 that quoted the `ClrSysRef` of the payment's `PDNG` got `NOOR` once the payment had settled, since the line that queued it has no event. That line now counts as the payment's.
- The index by `TxId` lacked queued payments. A pacs.004 that gave only a `TxId` which two payments had therefore returned one of them, where it should ask which.

**Tests.** `each_pacs_009_of_one_set_is_reported_under_its_own_ids`, `an_enquiry_may_name_a_settled_pacs_009_by_the_line_that_queued_it` and `a_return_that_gives_only_a_tx_id_which_a_pacs_009_from_the_queue_also_has_returns_nothing`.
