# 1261. A page is not asked for again while it is still arriving

Closes K50 ([863](863-a-replay-over-a-narrow-link.md)).

**The problem.** A replay asks for up to 48 pages at once. On a narrow link they all come late, each is asked of another peer, and the copies make the next ones later still. Journal 863 tried longer timeouts and dropped them:
a late page does not show whether the node's own link is full or its server is silent, and those need opposite answers.

**The missing fact** is in the shell, which sees bytes arrive long before a page is whole. Since [1260](1260-streams-and-budgets.md) a message comes in pieces, so a link now reports them, at most twenty times a second.
A request is not repeated while a peer that owes it is still sending.

| What counts as still sending | Why not, or why |
|---|---|
| A peer's earlier answer has just come, as TCP restarts its timer | It needs no report. But with many servers each has one request, and no answer is whole for seconds |
| Any byte from that peer | One byte a second would hold a range for ever |
| Any peer's bytes | Sixteen Byzantine servers could take turns, and hold every range, the silent ones too |
| **That peer's bytes, each worth its time on 4 Mbit/s shared among all who are sending** | Chosen. Only a page's worth counts, so a lone dawdler gains under three seconds |

Only the last was built. Several dawdlers together gain more, but not against a hedged request, which goes to a peer that has finished and is idle. On a full link there is seldom such a peer.

One simulated run each, with the reports off and on. A validator that receives 8 Mbit/s has missed the entries, and the quorum needs it.

| It has missed | Without | With |
|---|---|---|
| 19 MB of single transfers, 4 seats | 76 s, 106 pages for 25 | 21 s, 25 pages |
| 8 MB of them, 22 seats | 32 s, each entry 5.5 times | 13 s, 1.8 times |
| 28 MB of the largest requests | 41 s, 32 pages | 36 s, 27 pages |

**Not done.** Blocks, entries and chunks still have a fetcher each. A vote waits for a block, so that fetcher cannot give a dawdler seconds. State sync already fits its timeout to its answers. Neither uses the reports, and neither was measured on a narrow link here.
Below 4 Mbit/s pages are repeated as before. The simulator reports pieces only at the recipient's link, so it does not show the gain where the server's is the narrow one.

**Tests.** The three `load::a_replay_*_over_a_narrow_link_*`, of which the one with many ranges keeps the limit that it used to miss, and `peers/arrivals.rs`.
