# D207. One lost segment took the receipts of all entries before it

**Found** by a tester of other testers' leads. After the waiver every node said `whole`, and a new disk could not fetch those entries.

**Cause.** Their proofs needed a subtree that ended in the gap.

**Fix.** Nodes keep [the hashes that span each segment](../1701-bridges.md) apart from it. A gap that began inside a segment still took up to 31 earlier proofs, so they now also keep [a few hashes for each record](../2080-seams-and-open-parity.md).

**Tests.** The store's `gaps` tests.

**Cost.** About 1 KiB for each segment, and about 200 bytes for each record until it is pruned. The scrub's thread writes them.
