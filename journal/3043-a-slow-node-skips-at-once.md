# 3043. A slow node takes certified blocks at once

**The problem.** On [real machines](3000-where-the-time-goes.md) at their limit, a tenth of the validators had each payload 1.7 s after its proposal, although its header came in 86 ms. That looked like slow relays.

**It was not the network.** The stamp is made when a block's check may begin. A node checked the signatures of every block that was less than 32 below the last commit ([journal 103](103-staying-on-the-blocks.md)).
So one that cannot check as fast as blocks come settles at just that distance, which at 22 blocks a second is 1.5 s. It never votes in time there, and its clients wait that much longer.

**The change.** A block that has a QC is not checked. While a check is running that a QC has overtaken, the node begins no other, since that would be overtaken too.

**It gives nothing away.** Honest validators with a third of the stake have checked any certified block. Attackers with a quorum could already make a node skip the check, by holding a block back until 32 more had committed.

**Simulated,** with 36 seats at 10,000 transfers a second, of which three are nearly four times slower than the rest. Before, all three were over a second behind from the fourth second on. Now none ever is.
The worst window was 349 and 350 ms, because the simulated clients had left those nodes in the first second. That second's p99 fell from 845 to 646 ms.

`a_validator_that_is_slow_at_signatures_never_replays…` required a lag of over 32 blocks, to show that a replay could have begun. The lag is now 8 to 14. So it sets `far_blocks` to 6, and also requires under 32.

## Newcomers' copying

In the same runs 26 of 30 newcomers copied 2 GB in 43 to 47 s, which is the cap on all servers together. Three took 60 to 67 s. The slowest was ready after 108 s, so it spent 40 s more in reaching the head. We expect the change above to shorten that, and have not measured it.

A newcomer had no budget at a server that is short of processors, since it must keep up with the log. Its chunks now have one where checks wait 20 ms for a processor, because any other server can give them. A large committee's leader always counts as that short.
The usual threshold of 2 ms would have caught every server of those runs, and sent two thirds of the chunks between sites.
The simulator has no cost for drafting a chunk, which takes the executor's thread, so this too was not measured.
