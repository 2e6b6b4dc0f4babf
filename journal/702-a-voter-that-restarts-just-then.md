# 702. T42: a voter's restart let a rolled-back validator bypass a block

It is what the fix of [T10](342-a-forgotten-qc.md) left, and was listed as part of N1, with no test.

**How it showed.** As in T10, a validator had forgotten a QC, and held its timeout for those of the others. The honest voter that completed the commit then restarted, and challenged it.
It took that in place of a timeout, and timed out with too low a QC. The voter was cut off for a second, and a transfer with a receipt was replaced.

**Cause.** A challenge says that its sender votes on nothing for now. It did not say what the sender had voted on, which is what the timeout is waited for.

**Fix.** A validator sends its high QC ahead of each challenge and each reminder, on the same link. That QC is on its signing record, so a restart does not lose it, and it is verified before any timeout is signed.
No message has changed. A timeout only reports a higher QC than it did, so the models are unchanged.

**What remains.** They are two messages. If the first is dropped and the second is not, the voter was in effect cut off, which is [N1](139-c4-a-restored-machine.md).

**Test.** `nor_if_the_second_voter_restarts_just_then`, in `old_keys_disk.rs`.

**Cost.** One QC with each challenge, which is verified only if it is news.
