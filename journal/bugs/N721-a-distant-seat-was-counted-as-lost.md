# N721. A distant seat was counted as lost

**Found by** a tester of [N701](N701-a-view-with-no-quorum-waited-for-its-timer.md)'s fix, before it was released.

**Cause.** A leader's census gave every seat the same time for its pong, which follows the quickest quorum's round trip. Attackers who answer pings at once keep a distant honest seat out of that quorum.
If they also time out as each view begins, they and that seat seem a blocking set, and an honest leader gives up a view that would have succeeded.

**Fix.** A seat counts as silent only after two of its own round trips. Among seven seats, of which one is 400 ms away and takes 10 s for a block, a transfer took 452 s with no census, 982 s with it, and 452 s with this fix.
A link that has only just turned slow is still counted as lost, until its first slow pong has come.

**Tests.** `a_distant_seat_is_not_taken_for_lost_before_its_pong_can_have_come` fails without the fix. `hasty_timeouts_do_not_hide_a_distant_validator_whose_executor_is_slow` runs the attack, and asks only that the log goes on.
