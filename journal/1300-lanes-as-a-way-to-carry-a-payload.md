# 1300. Lanes are only a way to carry a payload

**Problem.** One leader receives, checks and sends every byte, and its queue is thrown away at each change of leader. [1253](1253-how-to-build-lanes.md) planned lanes: a hub in each site batches and spreads that site's requests, and blocks name batches.
This entry has the design and the argument for progress, and [1301](1301-lanes-against-one-leader.md) the measurements.

## What a name is

| Option | |
|---|---|
| `payload_hash` covers the batches' hashes | Nobody encodes a request twice. But the store, sync, the audit, evidence and disaster recovery would all need a second kind of block, for ever |
| The payload is the batches' encodings end to end | The compact encoding numbers its keys from the start of a payload, so this too is a new format |
| **The block stays as it is, and names only carry it,** as in Bitcoin's compact blocks | Chosen. Every validator encodes the requests again and compares the hash. That is 0.39 µs of the 12 to 25 that a transfer costs |

So the names are not signed, are not stored, and decide nothing. A payload that is put together is valid because each of its batches was verified, none has a costly request, and their weight is within the limit.
From there it takes the same way onto the disk as any other. The safety rules and the models are untouched.

## When a voter lacks a batch

A Byzantine hub can show a batch to the leader alone, and a hub that dies does so by accident.

| Option | |
|---|---|
| Certify that each batch is available | Two more long hops for every request |
| Voters fetch the batch | All of them would ask the one leader. That needs a budget, and blame for the hub, which each of 150 leaders would learn by failing once. A Byzantine leader could get honest hubs blamed |
| **The leader codes each block as before, and keeps the shards.** A seat that lacks a batch says so, and its site is then sent the term's blocks in the old way | Chosen. Nobody is blamed. A lie about lacking gains only the bytes of the old design |

## Progress

The old argument rests on rotation, back-off and the overdue lists. Lanes must leave its three premises standing.

1. **A request reaches every honest leader.** A node holds it until it has an entry. If it is overdue, the node gives up on its hub and follows the leader, and later lists it with everyone, as before. No hub is asked.
2. **An honest leader's term places an overdue request.** A block is made either of batches or from the leader's own queue. That queue has the first block of a term, and then every other one.
3. **An honest leader's block reaches every honest voter in bounded time.** A voter has the batches, or says after a fixed wait that it lacks one, or fetches the whole block as before. So a bad hub adds a bounded delay, which timeouts that back off outgrow.

A Byzantine hub must also not exhaust anyone. Only three seats of a site may be hubs. Each may have a window of bytes that no block names, and a batch leaves the window only by being named, or after four seconds.
One invalid batch ends its lane for a minute. A leader names no batch of which the ledger would skip most.
