# D207. One lost segment took the receipts of all entries before it

**Found** by a tester of other testers' leads. After the waiver every node said `whole`, and a new disk could not fetch those entries.

**Cause.** Their proofs needed a subtree that ended in the gap.

**Fix.** Nodes keep [the hashes that span each segment](../1701-bridges.md) apart from it. A gap that begins inside a segment can still take the proofs of some entries before it, and that part stays open.

**Tests.** The store's `gaps` tests. One of them is expected to fail.

**Cost.** About 1 KiB and one sync for each segment, on the scrub's thread.
