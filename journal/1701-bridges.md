# Hashes that span a segment are kept apart from it

## The problem

A proof needs subtrees to the right of its entry. If one of them ends in a segment that every node has lost, no node can compute it, and the entry has no receipt though all hold it. A gap over position 2^k took every earlier receipt (bug D207).

## Options

| Option | Verdict |
|---|---|
| Prove such entries under an older checkpoint | Clients would have to take a retired committee's word, which they refuse by design. Entries after the last close before the gap would have no head at all |
| Keep the lost segment's index | It has no node below 32 leaves, and lies beside its segment, so it is often lost with it |
| Keep every leaf's hash | It would span any gap, but adds 32 bytes to an entry of about 240, for ever and on the local disk |
| Keep the nodes at each segment's start | Chosen. It is about 1 KiB for each 64 MiB. Only this was built |

The peaks before a segment, and the largest subtrees that continue from there, give every node that a proof needs from any run of whole segments. They go into one file, `bridges`, on the scrub's thread, with the segment's parity. The scrub adds them for older segments.

A node that never held the segment keeps the nodes that the last page's proof showed. A repair keeps those of the damaged segment's index. No bridge is trusted: a proof that uses one is verified before it is served.

## What is left

A gap can begin inside a segment, if the same record is lost everywhere, beyond its parity. The index then spans it only in whole groups of 32, so up to 31 entries before it have no proof. If the segment was open and the nodes restarted, there is no index, and more can be affected.
[Seams](2080-seams-and-open-parity.md) have since closed that.
