# 629. B3 and W21: whether a fix is left

Both stay open. These verdicts are by reasoning, and nothing was built.

## [B3](205-the-blocks-of-failed-views.md): can memory alone be bounded?

Not simply. A stall leaves two kinds of block.

- **Those with no known QC** could be left on the disk. That would pass `puppet::the_headers_of_failed_views_do_not_pile_up`, once blocks could be read back by id, and would bound nothing.
- **The certified chain** grows by one block in each view, if attackers vote for first blocks alone. Rule 2 makes the next view extend it, and rule 3 lets nobody confirm a block after timing out in its view. So every attempt to commit adds a
  block, and to refuse one more is to halt for good.

Each block of that chain is in the tree, is a speculative layer of the ledger and of its directory, and must be served to any voter that lacks it. A bound on memory must page all of these to the disk, find blocks there without an index in memory,
and stream the chain at a start and into a disaster's report. That is a new store under the code on which safety rests, and the disk would still grow.

The growth is slow. A view under a live honest leader lasts at least 1/1024 of the stall, so by calculation each doubling of the stall adds at most about 2,000 views, or 6 MB. Before [W24](625-a-handover-that-is-abandoned.md) and
[W27](628-challenges-reset-the-time-of-failures.md) were fixed, attackers could keep that rate from falling. An honest validator that keeps reconnecting still lets them.

## [W21](491-a-validator-returns-in-doubt.md): can the first Byzantine turn be short?

Not while only leaders and collectors see the votes. Compare two runs. In one the silent validator is honest and has just recovered, and the leader is Byzantine. In the other the silent one is Byzantine, and an honest leader
is waiting for a slow honest vote. The other validators get the same messages in both, and must wait in the second.

To skip leaders that claim to be slow, or that propose nothing, would pass the test. But a leader can seem quick and propose, and leave the claim to an accomplice. Trial votes prove nothing either, since attackers can answer those and withhold the true ones.

One fix is left, and it is a new mode of the protocol. While in doubt, every validator would pass on each block and send its vote to all, so that the honest quorum makes QCs whatever the leader does. That costs messages in the square of the
committee just when the network may be slow, and needs its own rule for a leader that withholds its `last` block.
