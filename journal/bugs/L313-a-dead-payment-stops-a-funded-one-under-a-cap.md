# L313. Another bank's dead payment kept a funded one waiting under a daily cap

- **Found by** a tester of the ledger's fixes. A service with a cap of 100 and a balance of 50 queued 90 and 20, and a dead payment seemed to fund both. No run of `queue resolve` settled the 20.
- **Cause.** The resolver forgot a payment that was above the cap only with earlier payments of the same refused set, which never settled.
- **Fix.** In all three SDKs, such a payment is tried once more, in a set that would otherwise leave its allowance unused. Bringing it back whenever a set settles was proposed, but in a busy queue it would then spoil every set of its sender.
- **Test.** `a_payment_that_was_above_a_daily_cap_only_with_others_is_tried_without_them`, in each SDK.
- **Cost.** One more refused set for a payment that is truly above the cap, and a second search while one is put aside. A payment that is refused twice is still forgotten, so that a run ends.
