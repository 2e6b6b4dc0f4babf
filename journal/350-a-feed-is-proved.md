# 350. G11: a feed could skip a payment, and either of two endpoints could hold it up

What [174](174-ask-the-other-endpoints.md) and [280](280-a-feed-waits-for-a-majority.md) left of G11.

**How it showed.** A feed's only endpoint left out the first of two payments, and the feed moved past it for good. The same happened if a feed began while
its only honest keeper was down. One node could hide an account from a list. The rule of majorities that guarded against this let either of two
endpoints stop a feed.

**Cause.** The certified state said nothing of which entries or accounts were a client's, so completeness rested on the endpoints' word.

**Fix.** The state commits to [two append-only lists](../docs/reference/formats.md#lists) for each client: its feed, and its accounts. Every page comes with a proof that
it is the first items from the position that was asked for, or that there are none. It is checked inside the attempt, so a liar is passed over like any
other. The majorities, the merging of pages, and the reads that proved who owned each account are gone. An old proof that there is nothing new is still a true
proof, so after an empty page the other endpoints are asked for one entry. A page now reports the epoch and position of its proof, and so does Java's `search`.

| Option | Why not |
|---|---|
| A count for each client | A feed that starts at an arbitrary position has no base for it, and no page is proved before the last |
| One hash chain | It gives the base, by the item before the page. But a page is proved only with everything after it |
| A Merkle tree for each client | Its frontier takes 40 records or more |

So the chain has six more above it, each of which takes in every 64th value of the one below. That is eight records, and a path has at most 64 hashes for each level.

**Tests.** `withholding.rs`, where the two tests that were expected to fail now pass, and its likes in Python and Java. `list.rs` tries every page of a short list against every
proof. The random histories hold the lists against the entries, and the vectors have true and forged pages.

**Cost.** Every state root changes. A client takes 512 more bytes of state. An entry costs two hashes for each client whose accounts it names, at the end of
its block and in parallel by client, and a block's effects grow by about 45 bytes for each such client. An account costs two hashes, at genesis too. The index keeps a
64-byte link for each item. It now answers only once it has reached its node's ledger, so one that is over 400 ms behind says to retry. An idle poll still takes three seconds
while an endpoint is down. A liar that is asked first could still slow a feed: see [352](352-a-feed-that-is-kept-behind.md).
Like every read, a feed also needs enough endpoints to answer the client's poll of checkpoints, though they need keep no statements.
