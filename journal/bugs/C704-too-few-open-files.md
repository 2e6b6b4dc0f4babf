# C704. With too few open files, a credential is sure of no connection (open)

**Found by** a reader of the documents. It breaks P110.

**How it shows.** The banks list more credentials than a node has open files to spare for, at two each. Those of the banks that list most are then sure of no connection of their own, and keep only what their bank shares.

**Why it stays.** Each connection takes an open file. A node with a limit of 1,024 must keep half for its store, and cannot give two each to the 256 credentials that one bank may list. To refuse to run would let one bank stop another's node by listing credentials. The shares are already max-min fair, so a bank that lists few loses nothing.
The unit sets a limit of 65,536, which covers 23,000 credentials. Raise `LimitNOFILE` beyond that.

**Test.** `each_credential_has_two_connections_however_few_descriptors_there_are` is expected to fail.
