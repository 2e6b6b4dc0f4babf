# 2063. Each client has a leaf to itself

**The problem.** The proof of a client's window showed seven other windows (K224), and had hashes of single feeds (H142).

| Option | Verdict |
|---|---|
| Give the role its sequence with no proof | It hides everything, but a client of 02233261 demands the proof, and an outbox relies on it |
| Move all windows and lists to two fixed regions | The close that begins version 3 would have to rewrite every client |
| Choose the layout by the network's version | A network that has moved has both |
| **Mark each new segment in its address** | Built. The first leaf of a proof already has that address, so no format grows, and nothing changes under version 2 |

A marked segment gives each client a leaf, with a salt, since a neighbour could otherwise try sequences against its hash. It is aligned so that all its lists are the sibling of all its windows.

**Cost.** `transfer_cost 200000 uniform` in the dev profile, on one core of a crowded machine, with the two builds taking turns. These are microseconds of processor time for each transfer.

| Build | Runs | Median |
|---|---|---|
| Before | 2.14, 2.87, 2.71, 2.66, 2.78, 2.42, 2.61, 2.31 | 2.64 |
| After | 2.43, 2.62, 2.59, 2.87, 2.78, 2.45, 2.28, 2.28 | 2.52 |

The noise hides the difference, which is up to one more leaf and one more node to hash for each sender in a block. A client takes 1,024 bytes of state and not 576.
A page holds 8 windows and not 64, so the directory needs eight times the cache for as many senders. That was not measured.

**What no layout can hide.** The siblings on a path divide all other leaves into sets, and a poller sees which sets change. The client that is nearest in the tree is always in a set of few, for some client.
