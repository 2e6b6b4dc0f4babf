# 349. O3: each restart began a bare quorum's wait anew (narrowed, and open)

**How it showed.** One of four validators was dead, and another restarted twice, five seconds apart. Nothing committed for 11.2 s, against a limit of 10. One that restarted every five seconds stalled the log for good.

**Cause.** The six seconds for which [139](139-c4-a-restored-machine.md) has it wait for the missing seat were counted in memory.

**Fix.** It records what is left of the wait. That alone would reopen C4: a snapshot that was taken late in one wait would excuse the next, whatever had been signed between them. So each such record also holds a
*silence*, an undertaking to sign no vote, proposal or timeout for three seconds, and never beyond the end of the wait. The validator keeps it even if every report comes. A start takes up the
recorded wait only while its clock is within the silence. No life that ran from this disk can have signed anything by then, so a roll-back has lost nothing, and the restart is no more than a pause.
Nothing is recorded in the first second, since nearly every start has a bare quorum for a moment. A wait that is taken up lasts at least a second.

| Option | |
|---|---|
| Record the wait, with no silence | Undoes a receipt. It is the planted bug `an_old_disk_is_believed_to_have_waited` |
| Believe any record that is only a few seconds old | The same, with a quick roll-back: `a_report_ends_a_recorded_silence` |
| Ask the others how long the seat has been missing | The honest one among them may itself be cut off from that seat, which is the very case of C4 |
| Let the silence outlast the wait | Every start of a bare quorum would cost nine seconds, and the gap below would only move |

**What remains.** A validator that is down when its silence ends begins the wait anew. That is one that stays down for three seconds, or is down at the instant when the wait would have ended. So is one that
restarts after its wait and before a commit. If it keeps doing so, a bare quorum commits nothing.

No rule closes that. Let t be the first moment at which A would sign. In one world A dies just before t, and starts just after it. In another a snapshot is taken just before t, the missing seat returns, A helps to
give a receipt, and A is rolled back at once. Its disk, its clock and the reports are the same in both, and in the second it must wait in full or C4 is back.

The argument allows for one roll-back in a silence. It needs a clock that runs on through a roll-back, and since [590](590-a-clock-that-is-rolled-back-too.md) that is the machine's uptime. So a reboot begins the wait anew too.
It also takes all that a validator remembers to be on its disk. A note in the kernel's memory, removed before the first signature, would carry the wait across any restart of the process, though not across a reboot. [800](800-a-note-carries-the-wait.md) has since built that.

**Tests.** In `old_keys_disk.rs`: `a_needed_validator_that_restarts_again_and_again_does_not_begin_its_wait_anew` and `a_snapshot_that_was_taken_during_the_wait_does_not_shorten_the_next`.
`nor_does_one_that_is_down_just_as_its_wait_ends` was expected to fail until 800. The model is `spec/handover/src/wait.rs`. The script that found it, `bare-restarts` with seed 2027, now passes with a longest stall of 6.8 s.

**Cost.** If the missing seat reports after the first second, the validator signs up to three seconds later than it did, though never later than the six. It writes its record three times a second while it waits.
The record is then 24 bytes longer, and otherwise as it was.
