# N303. A restart forgot evidence

**Found by** a tester who checked a record against the promises. Three validators had verified an equivocation. After they restarted, the culprit kept its seat and its bond.

**Cause.** An accusation lived only in `OwnRequests` until it committed. A state sync dropped it too, and so did a change of the node key that had signed it.

**Fix.** The node keeps the evidence itself, in one file of `data/` for each accused key. Whenever members change on the committed ledger, and at each start, it signs an accusation if none is on its way.
It deletes the file once the ledger finds the evidence moot. That replaces the two rules that carried accusations over a close and forgot them at a state sync.

**Test.** `kept_evidence.rs`, in which every witness is killed or loses power during a halt.

**Cost.** Two syncs in the background for each equivocator. A node that dies between verifying the evidence and writing it is as one that never saw it.
