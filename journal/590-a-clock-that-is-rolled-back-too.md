# 590. T32: a clock that was rolled back with the disk cut a start's wait to a second

It was found by attacking the fix of [O3](349-a-wait-that-began-anew.md), which caused it.

**How it showed.** A snapshot was taken late in a validator's wait for reports. The validator then helped to give a receipt, and was restored with the time of day of the snapshot, as a machine often is.
It took up the last second of its wait, and helped a Byzantine validator to replace the transfer. The honest witness was cut off for less than the six seconds.

**Cause.** A recorded silence was timed by a clock that a roll-back can set back.

**Fix.** It is timed by the machine's uptime, and holds only in the boot in which it was recorded. Nobody can set that clock, and a restored machine has booted anew. The node reads both from `/proc`.
If it cannot, it believes no silence. A leap of the node's own clock does not end a silence either.

**What remains.** A snapshot that includes the memory has no start, so no rule on starting sees it. That is part of [N1](139-c4-a-restored-machine.md).

**Tests.** `nor_does_it_if_the_clock_is_set_back_to_the_snapshot` and `nor_does_it_if_the_machine_boots_from_the_snapshot`, in `old_keys_disk.rs`. The model is `wait/TimeOfDay`.

**Cost.** A validator that reboots in its wait waits in full, however quick it is. In the simulator a power loss is still no new boot, which is the harder case for safety.
A silence has the same 24 bytes, with a new meaning, and one from an older build is not believed.
