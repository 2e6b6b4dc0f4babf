# D201. One second of read errors at every validator ended the network

**Found** by a tester of other testers' leads. No byte was damaged, yet all four nodes stayed `copying`, even after a restart.

**Cause.** A page that could not be read counted as damaged. The node marked its state invalid at once, and never read it again. Write-back could also put the filler for an unreadable sector over a sound page.

**Fix.** The state stays valid on the disk until a proved chunk replaces part of it. A node that nobody serves reads its own pages again, as the second stage of a [salvage](../1700-salvage.md). An unreadable page is never written back.

**Tests.** `rot_everywhere::read_errors_at_every_validator_cost_only_time_even_across_restarts` in the simulator, and `a_page_that_cannot_be_read_for_a_while_is_not_overwritten`.

**Cost.** Such a node reads its whole state once before it votes again.
