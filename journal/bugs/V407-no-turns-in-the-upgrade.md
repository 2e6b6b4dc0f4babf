# V407. R319 remains in the upgrade from 02233261 (open)

**Found by** a tester of the fixes to trust and to `spare`.

**How it showed.** Two banks waited at once, both were told yes, and the log halted.

**Cause.** Each waits at a node of that release, which knows no turns.

**No fix is possible** in a released node or command. The runbook had promised a turn, and now has the banks agree on their order.

It also shows if only one of the two banks runs that release, since an upgraded node counts such a peer as staying. It could count them as leaving instead. But then no upgraded node could be stopped, even to roll it back, until a quorum of the others had upgraded, so we did not build that.

**Test.** `a_bank_that_takes_no_turns_is_not_spare_while_another_has_its_turn` is expected to fail. The tests have no binary of that release, so it applies that release's rule to today's status.
