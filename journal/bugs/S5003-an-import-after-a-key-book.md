# S5003. An import after a key book imported nothing, and exited with 0

**Found by** a tester of the clients. It broke P260 and P262.

**How it showed.** The client's gateway had opened its key book, so the ledger refused each of the import's requests as `keys_moved`. The import succeeded. A paid key then read as refused, and its void exited with 0.

**Cause.** The import took any receipt for success, and marked its folder as ready.

**Fix.** That refusal fails the import, and the folder stays unready. A mark that 0.4.0 wrote is [checked again](S5015-an-empty-ready-file.md). The guide says to import first.

**Cost.** After a key book, old keys stay unknown outside their own outbox, for good. Letting the ledger take an import then would need a new rule, and was not tried.

**Test.** `test_an_import_fails_once_a_key_book_is_open`.
