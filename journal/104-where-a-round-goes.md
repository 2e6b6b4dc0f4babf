# 104. Where a round goes at full scale

**Problem.** In three sites the median was 325 ms, where the simulator gave 190 and four hops take 160. Every validator logged each block's stages for
one run of the main job, on 36 machines that were 52 to 70% busy.

| ms from the proposal; p10, median, p90 | In the leader's site | Elsewhere |
|---|---|---|
| The header is seen | 0, 8, 19 | 39, 48, 57 |
| Enough shards have come | **84, 94, 106** | 53, 68, 92 |
| The vote leaves | 93, 106, 123 | 63, 82, 107 |
| A collector has the QC | 118, 135, 151 | 126, 141, 154 |
| The block is committed | 194, 225, **292** | 190, 217, **300** |

Checking signatures took 7 ms at the median, signing and syncing a vote 3, and execution 6. So the processors were not the trouble.

- **The leader's own site was the last to have the block.** Five ninths of the relays were near it ([journal 033](033-distance-and-copies.md)), and two
  thirds of the shards are needed, so it waited for shards to go abroad and come back. That cost nothing while all votes went to the leader.
  With collectors, its votes must still cross to the other sites. Three quarters are now near. The leader's site sends a third more for it.
- **Half of the blocks were not confirmed**, and committed a whole round later. A leader skipped the confirmation whenever its jobs waited 3 ms for a
  processor. That is a fair trade within one site, and a poor one where it costs 80 ms. The allowance now grows with the round trip.
- **A change of leader stopped proposals for 135 ms**, which [journal 090](090-short-terms.md) takes up.

**Why the simulator missed it.** With 60 validators it gives 187 ms before these two changes and 182 after. Its machines are not shared, so it always
confirmed, and with a dozen relays the rounding favoured the near ones.
