# 115. A bound in the wrong unit

**Problem.** Ten core-hours of [search](../docs/internals/simulator.md#the-adversary) at 4b1a983 found one thing. A leader with 27% of the stake made a validator hold 320 MiB, against a bound of 272. It had sent 80 blocks of
2 MiB in two of its views, and the honest views between them failed while others fetched those blocks. Nothing stalled for over a second.

**Cause.** The validator held 160 MiB of blocks, which its limits allow. It held each twice: encoded, to store and serve it, and decoded, to execute it. The bound is a sum of those limits, and was written
when the two were one buffer. At e5cce66 the measure was made to count both, and the bound and SECURITY.md stayed as they were.

| Option | |
|---|---|
| Keep only the requests in the block tree, and encode a block again to serve it | Written, and thrown away before it ran. The same requests have several encodings. A Byzantine leader could have had a block certified that nobody could then serve, which is a halt |
| Allow only one encoding | A new validity rule, and every validator would encode every block to check it |
| Keep only the encoding of blocks that are not being executed | The windows that are executing or just committed still take both, so the sum can still pass the bound |
| Double the bound | It would give whatever is held in one form, such as the leader's queue, twice the room |
| **Hold each form to the old bound** | Chosen. It is what the limits say, and what the test measured before payloads were compact |

So the test was corrected, and the replica was not. SECURITY.md had understated the memory by half, and now says 64 MiB for each Byzantine leader's turn.
The strategy is kept as `blocks-held-in-both-forms.toml`.

**Review.** That measure was looser than it needed to be. Blocks could take the queue's room, and reach 272 MiB in each form where their limits allow 208. A queue that kept its
encodings, which is what e5cce66 set out to see, no longer counted at all. So blocks now have a bound of their own, and so have forwarded batches, in both forms together.
`batches-that-fill-a-queue.toml` breaks the second if the queue is doubled, which the sum never noticed. What the sum refused and these allow is mainly
blocks of 136 to 208 MiB in both forms, which the limits allow too. No planted bug had depended on the measure.

**Left.** Blocks that can be evicted, and early messages, are limited by their encoded length. Decoded they can take twice that, so the decoded bound is 80 MiB short of the sum of all the limits.
The bound allows one window for each Byzantine validator, but the replica keeps one for each of their turns until a commit. Here one leader had two turns. So the bound
assumes that an honest view soon commits, and nothing in the replica enforces it.

**Since.** The total counts both forms together again, against the same bound, and every kept strategy stays within it. [Journal 205](205-the-blocks-of-failed-views.md) bounds the turns without a commit.
