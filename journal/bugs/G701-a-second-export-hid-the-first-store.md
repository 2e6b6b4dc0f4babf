# G701. After two exports, `no_store_in` hid the first network's store

**Found by** a reader of the gateway's code.

**How it showed.** A key was paid in one network, which was exported twice. The gateway of the third network started with a `no_store_in` that named the second, and paid the key again.

**Cause.** A network's id names only its own predecessor, so nothing demanded the store of the network before that.

**Fix.** [The ledger keeps the keys](../2500-the-ledger-keeps-the-gateways-keys.md), and each export carries them on. No setting is needed. For keys that were never imported, the gateway's message now asks for the stores of all earlier networks, since it still cannot count them.

**Test.** `no_key_pays_again_after_two_exports_with_no_store`.
