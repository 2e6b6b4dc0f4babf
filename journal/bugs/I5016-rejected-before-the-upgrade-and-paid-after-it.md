# I5016. What 486dc0ef had rejected for lack of a UETR was paid after the upgrade

**Found by** a tester of ISO 20022. A payment and a return got `FF01`. After the upgrade, duplicates of both moved money.

**Cause.** The old release had no key for them, and so ended none.

**Fix.** If the client has had such a gateway, a payment or a return with no UETR is rejected if it may have been made before the import ended. That time is the entry of the import's last mark. The store shows that there was such a gateway, and the first message with no UETR puts that into the ledger too.

**Cost.** One or two questions to the ledger, once in each process that sends such a message. A message with no time zone is refused for up to 26 hours after that upgrade.

**What stays.** The gateway does not know of its predecessor if it was upgraded onto an empty store, or lost its store before the first such message. A duplicate that is stamped with a new time cannot be told from a new attempt.

**Test.** `a_payment_or_return_with_no_uetr_that_an_old_gateway_may_have_rejected_moves_no_money`, in `gateway/untagged.rs`.
