# G705. A key of an earlier release pays again if it was exported before its import, and no store has it (open)

**Found by** the fixer of [A501](A501-a-gateways-keys-after-an-export.md), of which it is the rest.

**How it shows.** A gateway of 486dc0ef or 02233261 pays a key. The network is exported before that gateway is upgraded, and the store in `former_stores` is a copy from before the payment. The key pays again.

**Why it cannot be closed.** The old request had no tag, so the export has nothing of its key. The new ledger and the old copy are then the same whether or not the key was paid, and the gateway must pay a key that was not. If the store is missing altogether, the gateway can see that, and stops until its operator gives those keys up.

**What to do.** Upgrade the gateway while its network runs. Its import then reads from the log whatever the store lacks.

**Test.** `an_old_key_does_not_pay_again_after_an_export_though_its_former_store_is_behind` is expected to fail.
