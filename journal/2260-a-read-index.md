# 2260. A read index, from the high QCs of a quorum

**Problem.** A gateway says "no such payment" and "no more events", and banks act on that. It rested on the read gate, which stays open for five seconds after a node is cut off ([S425](bugs/S425-a-lone-endpoint-that-is-cut-off.md)).

| Option | Verdict |
|---|---|
| The gateway asks the committee | A firewall may let it reach only its own node |
| It commits a request of its own | Each empty page would take an entry and a signature |
| The node waits for the gate's pings | They show only views. A payment that was committed in the present view would be missed, and to wait for the next takes a term |
| Put the high QC in every ping | Every link pays for it, whether or not anybody reads |
| **A question of its own, sent only for a read** | Chosen |

Only the last was built. An honest seat's high QC extends every block that it helped to commit. So a node covers that QC if it has committed as high, or if its own high QC ranks no lower and leads to no new entry.
The second case is that of an idle log, whose last empty block is certified and not committed.

The gateway asks this of the profile's own endpoints, and only while a caller waits. The path of a transfer is as it was.
On a crowded machine, with a debug build, an empty search took 6 ms while the four nodes ran 02233261, 6 to 8 ms while one to three had upgraded, and 24 ms once all had. Each figure is the mean of 20 calls.

**What it leaves.** The node's word is not proved, so a lone endpoint that lies can still keep a payment back. A node of 02233261 ignores the flag, and so still gives the old answer.
A peer of that release is [challenged instead](bugs/J504-a-mixed-network-says-none.md). The cost in a large committee was not measured: a node asks at most a thousand questions a second, and a call may wait a millisecond for each seat.
