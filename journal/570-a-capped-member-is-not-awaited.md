# 570. S23: a capped member lost its return by missing one roll call

It was found by attacking the fix of [S22](533-a-minority-that-returns-first.md).

**How it showed.** The governors had once cancelled a rise of each of three honest members. A disaster unseated those, and two attackers. The three were kept from the next roll call, and at the close after it
the attackers returned alone, and had 30 of 70.

**Cause.** A capped member's ceiling follows its stake down at each close, and any request for more is dropped. Its stake was now 0, so one absence dropped its return, and nobody waited for it any more.
It also needed a motion to come back.

**Fix.** A recovery lifts the cap of a member that it unseats. Its ceiling stays the stake with which it sat.

**Test.** `a_member_whose_rise_was_once_cancelled_is_awaited_like_the_others`, in `ledger/tests/rules/disaster.rs`. The model `gains.rs` has this flaw.

**Cost.** A Byzantine member that was capped can force one more cancellation for each disaster.
