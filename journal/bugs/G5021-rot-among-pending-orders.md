# G5021. One rotten bit left 225,424 pending orders unsent, in silence (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** A bit was flipped in a table of a folder's orders. The gateway started, passed `/health`, and sent only the orders before that block.

**Cause.** A start checked only the commits' links. Each sweep then stopped at the same block, and only warned.

**Fix.** Opening a folder reads all its pending orders, and refuses it if that fails. A later read of them that fails stops the gateway.

**Cost.** One more pass over the pending orders at a start.

**Test.** `a_rotten_bit_among_the_pending_orders_stops_the_store_and_has_its_folder_refused`.
