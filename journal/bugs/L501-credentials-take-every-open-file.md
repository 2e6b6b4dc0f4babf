# L501. Other banks' credentials took every open file, and stopped the node

**Found by** a tester, as a lead.

**How it showed.** A node had a limit of 1,024 open files. Two other banks listed 255 credentials each, and opened 987 connections with them. The store could not open a file, and the node exited. Under the unit's limit of 65,536 it would take about a hundred banks.

**Cause.** Each credential is sure of two connections, and nothing bounded their sum. [The fix of L210](L210-one-service-shuts-out-its-bank.md) had extended that to credentials whose number other members choose.

**Fix.** The node sets aside for those connections what its limit leaves beyond `max_clients`, and divides that among the banks by max-min fairness. So a bank that lists many takes nothing from one that lists few.
A budget that shrinks keeps its connections, and a config can list any number of credentials, so the node also refuses any session beyond the sum of the two.

**Tests.** `stopping::many_credentials_cannot_take_the_descriptors_that_the_store_needs`, and `where_descriptors_are_short_only_the_bank_that_lists_most_goes_without_assured_connections`.

**Cost.** One atomic load for each new connection. Under a limit that leaves no room beyond `max_clients`, the store gives up a sixteenth of its reserve.
