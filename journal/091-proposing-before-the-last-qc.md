# 091. Proposing before the last QC, which was not kept

**Problem.** A change of leader stops proposals for two long hops: the `last` block goes out, and its votes reach the next leader. With
[short terms](090-short-terms.md) that happens twice a second. Moonshot has the next leader propose on sight of the block, which saves one hop.

**It needs no new voting rule.** A block's id covers the votes that its justify certifies, and [not their signature](075-collectors.md#the-third-pairing).
The next leader knows those votes as soon as it has cast its own. So it can sign a header whose justify has no signature yet. Voters hold that block
aside, and relay its shards. Once they have verified a QC on those votes they put it in the header, and the block is then like any other. The model's
adversary leads every view and may make blocks at any time, so agreement is covered already.

What does change is the rule for proposing: a leader signs in a view that has not begun. If the QC never forms, the view's first block would have to
stand no higher than the early one. The signing record refuses that, so the leader cannot be accused, and gives up its view. A Byzantine leader can thus
cost its honest successor a turn, by showing the `last` block to it alone.

We built it as a prototype (a094997), on top of the copies that the next leader is sent as a term ends (e29b039). Both are on a side
branch, which was merged without its changes. From `epochal-sim load`, one run each, worst-window p99 in ms:

| | Terms of a second, at 13cbb57 | Short terms, with copies | And early proposals |
|---|---|---|---|
| 9 validators in three sites, 1,000 a second | 252 | 251 | 245 |
| The same, with a close | 272 | 257 | 254 |
| 12 slow validators, 4,000 a second | 327 | 332 | 324 |
| The same, with a close | 421 | 360 | 381 |
| 20 validators in five regions | 393 | 429 | 374 |
| The same, with a close | 479 | 494 | 477 |

**Choice.** It is not kept. Wherever an epoch closes, the handover sets the worst window, and the gain there is within the noise. That does not pay for a
second way into the block tree and a new power for Byzantine leaders. It is worth taking up for a network that spans the world, where it took 13% off the
calm tail. It would first need a model of accusations, which `spec/ordering.py` lacks.

**Wrong guess.** That it would take a whole hop, 40 ms, off the calm tail in three sites. It took 6 to 8, and we did not find out where the rest went.

**Also weighed.** The old leader could spread what misses its `last` block, as it does [at a close](089-overlapping-the-handover.md). That saves the time to
verify a block, and no hop. Not built.
