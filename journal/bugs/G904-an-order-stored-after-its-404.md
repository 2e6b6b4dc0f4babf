# G904. An order was stored, and paid, after its caller had hung up and been told 404 (fixed)

**Found by** the tester of [gateways that share no lock](../2905-trying-to-make-a-key-pay-twice.md). No release had it.

**How it showed.** The database was slow, and an order's row waited behind another write. Its caller gave up, and a look-up said 404. The row was then written, and every gateway sent it.

**Cause.** A look-up waits only for the writes that have their locks. A row that was still queued had none, and outlived its call.

**Fix.** Once a write has its lock, it leaves out each new row whose call has ended.

**Test.** `an_order_whose_caller_hung_up_before_it_was_stored_is_not_stored_after_a_404`.
