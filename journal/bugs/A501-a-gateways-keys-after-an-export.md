# A501. After an export, a gateway paid every key again

**Found by** a tester of the core.

**How it showed.** The gateway refused its kept store, and advised an empty one. There a paid key got 404, and its repetition paid.

**Cause.** The new log has none of the old one's tags.

**Fix.** The gateway reads the stores in `former_stores`, and its refusal of another network's store says so. A key that one of them has gets 409, or `PDNG`, since the export may have lost its outcome. To convert the store in place would have let one wrong profile destroy it.

**Still open.** A key pays again if that store is lost, is behind or is not named. The gateway's tags are only in the log, so an export would have to carry each client's whole past. That has not been built.

**Test.** `no_key_of_a_former_store_pays_again`, and the expected failure `a_key_does_not_pay_again_after_an_export_and_the_loss_of_its_store`. The tester's script names no former store, and so still pays twice. A copy that names it passes.

**Cost.** After an export, each order reads the former store too.
