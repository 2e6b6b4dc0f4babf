# 481. T31: a pause or a leap of the clock ended a start's waits

It was found by attacking the fixes of [C4](139-c4-a-restored-machine.md) and [T1](260-a-rival-that-comes-first.md).

**How it showed.** A machine was restored from a snapshot, and its clock was put forward half a second after it started, as NTP does to one that boots with an old time. It took its six seconds for over, and helped a
Byzantine validator to undo a receipt, though the honest witness was cut off for under three. A validator that was paused for six seconds did the same, and had given no report time to arrive.
One that had missed a close followed a forged checkpoint after a hearing of 0.1 s.

**Cause.** The waits were deadlines on the node's clock, which runs on through a pause and leaps forward to meet the wall clock.

**Fix.** A replica is woken at least every 0.4 s. Whatever passes between two of its steps beyond half a second is added to the wait for reports, the wait for timeouts, and the hearings of the committee and of strangers.
A recorded [silence](349-a-wait-that-began-anew.md) is a time on the clock, and stays.

**Tests.** `a_clock_that_leaps_forward_does_not_shorten_the_wait` and `nor_does_a_pause` in `old_keys_disk.rs`, and `a_clock_that_leaps_forward_does_not_end_the_hearing` in `rival_checkpoints/`. The model is `wait/PauseCounts`.

**Cost.** A validator that is paused during one of these waits has the rest of it still to go.
