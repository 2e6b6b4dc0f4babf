# 023. Where the protocol as built departs from the first design

Each change was attacked by argument and in the models before it was built (journal 009), and in the code afterwards
(019). The promises did not change.

| First design | As built | Why |
|---|---|---|
| A voting key is a BLS key | It is a BLS and an Ed25519 key, made and erased together | Proposals and timeouts are checked one by one: about 20 µs each, against 1,000. The node key would be as fast, but it is never erased |
| A view's first block carries its TC | The leader sends the TC ahead, once | Every stripe repeats the header, and a TC of 101 seats is 8 KB |
| The first block must match the TC's QC | It must match the highest rank that the TC's timeouts report | That is what the model proves, and it lets a TC carry a higher QC than anyone reported |
| A vote signs the justified block's statement | It also signs that block's id and height | Otherwise a liar could choose the root for a node that catches up. This was a fork |
| A node that is behind fetches blocks | Beyond a few blocks it fetches entries, and executes them | See below |
| Block time never decreases | It strictly increases, and entries carry it | So that entries alone show where blocks ended |
| The record holds the view and the high QC | Also the highest commit certificate | A node that loses power in the middle of a replay must remember where it was going |
| Only a later block's votes commit | So do confirmations, and only a view's first proposal is recorded | [Journal 026](026-confirmations.md) |
| Governors sign one request together | Each approves on the log | Every request then has one signature, and governors need not meet |

**Entries, not blocks.** To replay an old epoch's blocks is to take a retired committee's word, which Trust forbids
once it holds a later checkpoint. The options were to put the closing block's id in the checkpoint and check headers
backward from it, to copy the state whenever a handover was missed, or to prove entries under the trusted log root. The
last needs no old QC and no client signature checked, and uses the same proof as a receipt, the backfill and the audit.
It also means that no block is ever served from disk.

**What went wrong with it.** It fetched one page at a time, each from a new random peer. At 80 ms a new link costs
several round trips, and 30,000 transfers a second make 5.7 MB of entries. With 150 validators in three sites, only 8 of
30 newcomers were seated by a close 9 s after they started, and some took 38 s to catch up (edae09a). With eight stretches
at once, from near peers that keep the job while they do it well, 28 of 30 were (faecedb). One run each.

**Dead leaders.** Three ways were weighed. A `last` block could name a later view: that is the fork which
`spec/ordering.py` calls `last_any_view`. It could name the next leader: safe, but liars could pass the lead among
themselves. Or everyone times out at once when the leader is known to be away, which costs one all-to-all hop and changes
no rule. Only the third was built. Its cost is in 025.
