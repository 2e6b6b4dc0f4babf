# 157. M15: a removed member is shut out

**How it showed.** After `governor remove` and two closes, the member's node went on reading every transfer, and a stranger whom it named as its observer did too.

**Cause.** The list of nodes that may connect left out only evicted members.

**Fix.** A removal is recorded with the member, and it is then treated as an evicted one is: its nodes and observers are let in only while others may need its history. `SetCeiling` readmits it.
A ceiling of 0 would not do as the test, since a member can be admitted only to read, and a cancelled join leaves one too.

**Test.** `a_removed_member_and_its_observers_are_shut_out_…` in `ledger/tests/rules/governors.rs`.

**Cost.** A removed bank's clients need another bank's API. A member that left of its own accord keeps its access, [until it is removed](334-a-member-that-has-left.md).
