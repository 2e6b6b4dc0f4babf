# I201. A payment or a return that got `RJCT` was paid when it came again

**Found by.** A tester of the ISO 20022 connector.

**How it showed.** The gateway rejected a pacs.008 with `CNOR`. Once the cause had gone, it settled if it came from another caller, with `?account=`, as `10.5` for `10.50`, or after the store was lost.

**Cause.** A rejection was stored apart from the orders, under the caller's name and the transaction's texts. The log had no trace of it.

**Fix.** A rejection ends the payment's own key, in the log, before `RJCT` is given. [1740](../1740-a-rejection-ends-its-key.md) has the design. A repeat is now compared by the values of its numbers and BICs, so `10.5` also gets the status of a settled `10.50`.

**Test.** `a_rejection_holds_for_every_caller_and_spelling_and_after_the_store_is_lost`. Two earlier tests corrected a rejected transaction under its old UETR or `RtrId`, and now take a new one.

**Cost.** Each rejection takes an entry of the log, and is `PDNG` while the ledger is down.
