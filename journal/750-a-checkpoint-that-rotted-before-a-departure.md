# 750. R20: a leaver was released although a checkpoint had already rotted at all its successors

What [667](667-rot-from-before-a-departure.md) left of R12.

**How it showed.** An old checkpoint rotted on three disks of four. The fourth member left, was told that it could switch off, and did. Its signatures cannot be worked out from the log, so the chain of
checkpoints was broken for good, and no validator was whole again.

**Cause.** A claim covers every checkpoint, but the reading before it covered only entries. The scrub reads one checkpoint a second, and none during that reading.

**Fix.** Each reading begins with every checkpoint that is on the disk then, 64 to a step. Its end is reported after the loss of a checkpoint, as it was after a gap.

**Tests.** `a_checkpoint_that_rotted_before_a_member_left_is_fetched_from_it_before_it_is_released` and `a_pass_reads_every_checkpoint_and_reports_a_loss_first`. The other tests in `reread.rs` are of logs that take several steps.

**Cost.** A release waits at least seven seconds more for each year of hourly epochs.
