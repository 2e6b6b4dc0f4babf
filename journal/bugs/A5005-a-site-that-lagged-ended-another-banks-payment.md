# A5005 and I5008. A gateway that lagged settled another bank's payment

**Found by** two testers, one of recorded histories and one of ISO 20022. A bank had two gateways with a store each, and two banks paid it under one UETR. It read the second payment at one gateway, and answered by the UETR at the other, which knew only the first. That one settled.

**Cause.** An answer that fitted one payment caught up only with the store, and only if that was shared.

**Fix.** Every call [first comes to the ledger's head](../3440-one-way-in-to-the-iso-20022-desk.md), which also gives the cost. `draw_level_with_store` is gone.

**Test.** `a_site_with_its_own_store_accepts_no_strangers_cent_for_a_payment_that_it_has_yet_to_see`, in `gateway/iso_current.rs`.
