# 731. BUG: K41, the overdue lists of a member's observers overdraw their bucket

It came with [the allowance](615-a-leader-reads-all-that-is-forwarded.md).

**How it showed.** In an outage, eight honest observers of one member each held some of the largest requests. A validator stopped reading their links. While they are overdrawn, whatever they forward
also has their member's whole queue at that validator dropped, its own validator's requests included. Any client of theirs could bring that about.

**Cause.** Observers divided what they may forward, but each sent its whole overdue list every second. Eight lists of 41 kB are more than the 256 KiB that a second adds to their bucket.

**Fix.** Those who share a bucket also share 96 KiB/s for lists, so long lists are sent less often.

**Test.** `allowance::the_overdue_lists_of_a_members_observers_keep_within_their_allowance_through_an_outage`.

**Cost.** One of eight observers sends a full list every 4 s, and not every second.

**Limits.** Observers do not divide what a leader's payloads add, or one that is busy could not keep up. With a backlog at all eight, they did not overdraw: `allowance::so_do_their_backlogs`.
