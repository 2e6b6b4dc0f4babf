# U501. `verify` and `backup` passed a home whose newest segment was cut short or missing

**Found** by a tester of the operator's tools. With 21 positions confirmed, both stopped at 12, or at 1, and exited 0.

**Cause.** The fix of C423 ignored a parity that covered more than the file now held, and looked only at files that were there.

**Fix.** `verify` reports a segment that is shorter than its open parity says, or of which only the seams are left. A start and a backup restore the end from the parity, and the backup fails if that is not enough.
All of this holds only for a segment after which nothing has been logged. Once a log has gone on without that end, as after a start of 02233261 or a disaster, other entries may stand in its place. A first try took the segment with the highest number, which is an empty one that is created ahead of its use.

**Tests.** Four in `unseen_rot`, from `an_open_segment_that_was_cut_short_is_reported_and_a_backup_has_all_of_it_or_fails` on. On real processes, 208 hot backups through five kills and two rollbacks raised no alarm, and an end that 02233261 had gone on without stayed gone through a disaster's report.

**What is left.** A copy that lacks the seams too looks like an older home. Empty blocks after the last entry have no parity, so a lone validator gets its receipts back and may still halt, which is [C422](C422-the-last-blocks-rot-everywhere.md).

**Cost.** A start reads a few more tables of the parity.
