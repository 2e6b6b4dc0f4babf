# O6011. One SQL statement sees the follower's new position without its payments (open)

**Found by** a tester of the operator's tools, on 50ad08cc. It breaks the rule that one statement sees all the tables at one position.

**Harm.** Tier 2, and a race. A reader that copies payments up to `progress.position` skips one write for good. By default there is a new partition at each cut-off, and after each 16 million payments.

**Steps.**

1. Run a follower with `partition_rows = 10000`, and send requests of 256 transfers for 40 s.
2. Meanwhile repeat one unprepared statement that gives `progress.position` and the count of `payments` at that position.
3. Sometimes the count is 0, and later it is not. That happened at 2 of 12 new partitions, in 13,597 reads.

**Control.** With no new partition, none of 22,012 reads was wrong.

**Cause, by reading.** follower/src/days.rs attaches the partition in the transaction that fills it. `ATTACH` does not wait for readers. So a statement can be planned before that commit, and take its snapshot after it.

**Proposed fix, not built.** Commit the empty partition earlier.

**Test.** It has none yet. [3401](../3401-testing-the-scheme-and-the-deployment.md#how-the-steps-are-set-up) says how the steps are set up.
