# N6007. A pacs.009 that has settled is reported as `RJCT` (open)

**Found by** a tester of the clients and connectors, on 50ad08cc. It breaks P73, P75 and P165.

**Harm.** Tier 1. The payer's bank gets a final rejection for money that has moved, and may pay again.

**Steps.**

1. Start three banks. A sends B a pacs.009 of 6,000.00 with `?rtgs=true` and the UETR *u*. It waits in the queue.
2. A posts to `/v1/holds` a hold of 1.00 from the same account to C, with `seconds` 1, some `details`, and *u* as its `reference`. Wait 3 s, so that it expires.
3. A sends a pacs.028 for *u*, and gets `RJCT` `AB05` beside the UETR. The pacs.009 again gets `RJCT` `AM05`.
4. Pay A 2,000.00, and run `queue resolve`. B now has 11,000.00. Both answers stay as they were, and A's inbox never gets `ACSC`.

**Control.** Give the hold another reference.

**Cause, by reading.** A queued payment has no event. So `Desk::sent_so_far` (gateway/src/iso/desk.rs) finds only the later hold, which `own_status` and `pay` prefer to the key's order. When the payment settles, `History::extend` (iso/history.rs) drops it as that hold's rival.

**Proposed fix, not built.** Let the order under the UETR's key decide which payment the UETR names, and place a queued payment in the history where it was queued.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
