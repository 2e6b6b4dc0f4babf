# K501. An entry that rots beyond its parity at every holder is lost (fixed in part)

**Found by** a reader who compared the promises with those of 1b93e7e4. It is what parity left of U24, which had gone from the known issues.

**How it showed.** In the simulator, one entry and its parity were damaged on all four disks at once. No node served its receipt again.

**Cause.** A repair copied a segment's intact records and deleted the rest. One bad byte thus cost a node a whole block and its commit, although the holders still had every byte between them.

**Fix.** A repair keeps the commits and the blocks of what it has lost, damaged or not, in a file of remains. When a gap has brought nothing for a turn, a node that has the commit asks its peers for their copies of the block.
It votes on each byte, and then tries up to 64 ways of settling the stretches on which the copies differ. A result counts only if it leads to the log tree in the node's own commit, so a false copy costs an attempt and no more. The others then fetch the entries as usual.

**Still open.**
- If every copy has lost the same bytes, no fix is possible. More parity raises the damage that it takes, and some amount always remains that nothing can mend.
- Commits differ from node to node, so damaged ones are not combined. One holder must have an intact one, or [intact blocks](../2572-two-more-ways-back-from-rot.md). Segments that only an archive holds are not combined either, nor is a damaged block with a damaged [record of fetched entries](C621-rot-in-fetched-entries.md).
- A node mends only from the start of a gap, and only if the entry before is on its own disk. So entries that follow a lost one in the same gap are not mended.

In those cases the log goes on, and the governors can waive the gap.

**Tests.** `an_entry_that_rots_on_every_disk_at_once_is_served_if_each_of_its_bytes_is_left_on_some`, the store's tests in `remains` and, on real processes, `an_entry_that_rots_in_another_place_at_each_node_is_put_together_again`. `an_entry_that_rots_beyond_its_parity_on_every_disk_at_once_is_still_served`, where all lose the same byte, is expected to fail.

**Cost.** Two messages in wire version 8, sent only for a gap that no peer fills. A repair reads its segment once more, and keeps up to that much on the disk until the gap is filled. Each lost commit takes about eight peer timeouts.
