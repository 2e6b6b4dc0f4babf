# A501. After an export, a gateway paid every key again

**Found by** a tester of the core.

**How it showed.** The gateway refused its kept store, and advised an empty one. There a paid key got 404, and its repetition paid.

**Cause.** The new log has none of the old one's tags.

**Fix.** The gateway reads the stores in `former_stores`, and its refusal of another network's store says so. A key that one of them has gets 409, or `PDNG`, since the export may have lost its outcome. To convert the store in place would have let one wrong profile destroy it.

At first that was only a setting, so the tester's script still paid twice. Now [the network's id says that it comes from an export](../2410-an-id-that-names-its-predecessor.md), and the gateway does not start until `former_stores` or `no_store_in` accounts for each earlier network.

**Still open.** A key pays again if the former store is an old copy, or if it is lost and the operator says so with `no_store_in`. A network that 02233261 founded from an export has no such id, so nothing there demands the setting. The gateway's tags are only in the log, which no survivor need hold. To close this, each of its orders would have to put a tag into the ledger's state, as the command's keys do. That has not been built.

**Test.** `after_an_export_a_gateway_does_not_start_without_its_former_store`, `each_export_needs_a_store_or_a_waiver_of_its_own` and `no_key_of_a_former_store_pays_again`. The expected failures are `a_key_does_not_pay_again_after_an_export_though_its_former_store_is_behind` and `a_key_does_not_pay_again_after_an_export_though_its_former_store_is_lost`. The tester's script now stops where its gateway refuses to start on an empty store. A copy that names the old store passes.

**Cost.** After an export, each order reads the former store too, and even a new bank's gateway needs one of the two settings.
