# 367. V15: two examples sent a request that a power loss could still forget

What [176](176-sync-before-a-resend.md) missed of M9.

**How it showed.** In traces of system calls; no power loss was simulated. The Python payment service sent as soon as SQLite had deleted its journal, which SQLite does not sync.
A power loss would bring the journal back and undo the row, so that the next PUT paid again. The Rust example did not sync a request that it found stored.

**Cause.** Neither synced the folder just before it sent.

**Fix.** Both do.

**Tests.** `test_the_service_syncs_its_folder_before_it_sends`, and `proto/check` for the Rust example.

**Cost.** One sync for each request.
