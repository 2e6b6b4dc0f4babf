# J602. A payment that 02233261 had rejected was paid after an export

**Found by** a tester of the gateway.

**How it showed.** A gateway of 02233261 answered a pacs.008 with `RJCT`. After an export, and once the cause had gone, its duplicate was paid, though `former_stores` named that store.

**Cause.** That release kept rejections in records of their own, which the gateway read only in its present store.

**Fix.** It reads them in each former store too, for payments, returns and enquiries. The duplicate gets `RJCT` with its first code.

**Test.** `a_rejection_in_a_former_store_of_format_1_stands_after_an_export`.

**Cost.** Those rejections are read once after each start, and kept in memory.
