# An archive's objects say whose it is

Publishers overwrote another network's volumes (bug U301), since nothing in a volume names its network.

| Option | Verdict |
|---|---|
| A label with the network's id | Existing archives have none, and they are the ones at risk |
| Never replace a volume that agrees with its parity | Early volumes have no parity, and a publisher would still add its later volumes |
| Compare the first volume with the node's log | A publisher may not hold the start of the log |
| Verify a request's signature, which covers the network | Chosen, and the only one that was built. It changes no format |

Rot spoils a signature too, so only a group that matches its root in the header counts. The first checkpoint or volume that shows a network decides. The same check guards a node's own archive.

An archive that is empty, or in which nothing can be read, is open to any network. Two networks that start on one empty archive at the same moment can thus both take it.
