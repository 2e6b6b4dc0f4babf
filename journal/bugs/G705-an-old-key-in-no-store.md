# G705. A key of an earlier release paid again if it was exported before its import, and its former store was behind (fixed)

**Found by** the fixer of [A501](A501-a-gateways-keys-after-an-export.md), of which it is the rest.

**How it showed.** A gateway of 486dc0ef or 02233261 paid a key. The network was exported before that gateway was upgraded, and the store in `former_stores` was a copy from before the payment. The key paid again.

**A wrong proof.** It was listed as a limit: the old request had no tag, so the new ledger and the old copy are the same whether or not the key was paid. That is true, but they are not all that the gateway can be shown. Every release's export has `sequences.csv`, with the highest sequence that each client had used.

**Fix.** A store's counter is above every sequence that the store has signed, has read from the log or knows to be unread. Any later order, of that store or of another, has a sequence at or above it. So a former store has every key exactly if it has nothing unread ([G721](G721-a-former-store-that-had-not-read-its-log.md)) and its counter is above the export's highest sequence. The new setting `former_exports` names the export's folder. If the store is behind, or no export is named, the import stops and lists that, as it does for a missing store.

**What it does not see.** The gateway takes the operator's word that the folder is the export from which the network was founded. It also takes a store to be a copy of some moment: a row that someone has deleted by hand, under a later counter, is not missed.

**Test.** `an_old_key_does_not_pay_again_after_an_export_though_its_former_store_is_behind`. It used to delete only the order's row, which no copy looks like, and now puts the counter back too.
