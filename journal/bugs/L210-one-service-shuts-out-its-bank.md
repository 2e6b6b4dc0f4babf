# L210. One service left its bank's other credentials no connection

- **Found by** a tester of the ledger. With `max_clients = 128`, after 88 connections of a service, its bank's own credential got 429 for its first at another bank's node.
- **Cause.** A bank's credentials share one budget there, which had no floor for each.
- **Fix.** Each has 2 connections and 160 KiB of its own, which it uses last. A floor of 2 MiB would have let one member's 256 credentials take 512 MiB.
- **Test.** `a_greedy_credential_leaves_the_others_of_its_share_their_least`.
- **Cost.** A member that lists 256 credentials can hold 512 connections and 40 MiB beyond its share. They still share their credit and their one status.
