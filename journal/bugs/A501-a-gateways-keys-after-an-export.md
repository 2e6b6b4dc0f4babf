# A501. After an export, a gateway paid every key again

**Found by** a tester of the core.

**How it showed.** The gateway refused its kept store, and advised an empty one. There a paid key got 404, and its repetition paid.

**Cause.** The new log has none of the old one's tags.

**Fix.** The gateway reads the stores in `former_stores`, and its refusal of another network's store says so. A key that one of them has gets 409, or `PDNG`, since the export may have lost its outcome. To convert the store in place would have let one wrong profile destroy it.

At first that was only a setting, so the tester's script still paid twice. Now [the network's id says that it comes from an export](../2410-an-id-that-names-its-predecessor.md), and the gateway does not start until `former_stores` or `no_store_in` accounts for each earlier network.

That left a key to pay again if the former store was an old copy, or was lost and `no_store_in` said so, since the gateway's tags were only in the log.

**The second fix** replaced the first. Each order now [puts its tag into the ledger's state](../2500-the-ledger-keeps-the-gateways-keys.md), which an export carries. Former stores only feed [the import](../2501-importing-a-gateways-old-keys.md) of keys from before that.

**Test.** `a_key_does_not_pay_again_after_an_export_though_its_former_store_is_behind` and `a_key_does_not_pay_again_after_an_export_though_its_former_store_is_lost`, which were expected failures, and the four tests in `gateway/importing.rs`.

**What was left,** and has since been fixed, is [G705](G705-an-old-key-in-no-store.md), for a key of an earlier release in a network that was exported before the import.
