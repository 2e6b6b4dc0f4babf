# G311. A database that was restored from a template paid a key twice

**Found by** a tester of the gateway's fixes.

**How it showed.** With two sites running, the database was dropped and made again from a copy. A new order and a repeated one then reached the idle site together, and the repeated one paid again.

**Cause.** Such a copy keeps the numbers of its tables and rows, and the server's start stands. Reads had met the broken connections, and only a failed signing transaction called for a fence.

**Fix.** The store's incarnation includes the database's number, and how often a connection has broken.

**Test.** `a_database_that_is_made_again_from_a_template_under_two_running_gateways_pays_no_key_again`.

**Cost.** One fence after each broken connection.
