# 626. W25: a validator that could not vote did not say that its disk or executor was slow

It is what remained of [W7](380-a-validator-that-is-always-an-epoch-behind.md).

**How it showed.** In [W3](375-a-close-resets-long-timeouts.md)'s attack, an honest validator's disk or executor took 6 to 20 s for a step. Each close left it behind again, and no transfer was saved in an hour.

**Cause.** One field of a peer's status held either its delay or the mark that it cannot vote. Nor was a replayed block timed. So timeouts followed only its round trip, which was short.

**Fix.** The status has a field for each, and replayed blocks are timed like others. While every seat that can vote is in doubt, timeouts follow that figure too. Attackers gain nothing, since they can then claim any delay in any case.

**Tests.** In `slow_network`: `a_transfer_is_saved_although_closes_keep_a_slow_executor_from_voting` (15 minutes), `a_transfer_is_saved_although_a_slow_executor_only_ever_replays` (33) and `a_transfer_is_saved_although_closes_keep_a_slow_disk_from_voting` (10).

**Cost.** A peer's status is one byte longer, which changes the wire format. The figure is for one block, and says nothing of how many are waiting: with 20 s for a block and epochs of 5 s, the validator was still catching up after an hour, in views of minutes. That is [W35](782-a-slow-executor-stays-behind.md).
