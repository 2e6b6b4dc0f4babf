# N701. A view with no quorum waited for its timer

**Found by** tracing [K226](K226-a-silent-region-of-a-thousand.md), whose long waits in the simulator it explains.

**Cause.** A few seats timed out on a busy leader while a region was frozen. The rest were no quorum, but nobody knew that, so they waited over two seconds for their own timers.

**Fix.** The leader counts who is left, and gives up if they are no quorum. A distant leader also gets more time before its first block. See [journal 2522](../2522-a-view-that-has-lost-its-quorum.md).

**Tests.** `a_leader_gives_up_once_the_seats_that_have_timed_out_or_are_silent_leave_no_quorum`, `a_seat_that_times_out_and_falls_silent_cannot_end_a_view_alone` and `a_vast_committee_allows_for_a_leaders_distance_before_its_first_block`.
