# L210. One service left its bank's other credentials no connection

- **Found by** a tester of the ledger. With `max_clients = 128`, after 88 connections of a service, its bank's own credential got 429 for its first at another bank's node.
- **Cause.** A bank's credentials share one budget there, which had no floor for each.
- **Fix.** Each has 2 connections and 2 MiB of its own, which it uses last. Over 20 credentials divide 40 MiB equally, so each of 256 has the 160 KiB that a first fix gave to all.
  With 2 MiB for each of those, one member could take the node's whole 512 MiB over again, and a few could exhaust its memory.
- **Why the rest cannot be fixed.** A member may list 256 credentials, and 2 MiB for each is 512 MiB, which is all that a node has for calls by default. For 150 members it is 75 GiB.
  No rule for sharing can make each sure of that, since all may ask at once. To let a member list only 20 would end credentials that are listed now. The sum of the connections needed a bound too ([L501](L501-credentials-take-every-open-file.md)).
- **Test.** `a_greedy_credential_leaves_the_others_of_its_share_their_least`, and `each_of_another_banks_credentials_has_its_own_memory_whatever_the_others_hold`. `each_of_another_banks_256_credentials_has_2_mib` is expected to fail.
- **Cost.** A member that lists 256 credentials can hold 512 connections and 40 MiB beyond its share. They still share their credit and their one status.
