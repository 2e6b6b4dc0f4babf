# 334. S8: a member that had left could never be shut out

It is what remained of [M15](157-a-removed-member-is-shut-out.md).

**How it showed.** The governors' `Remove` was `NotSeated` for a bank that had left. Its node and its observers could read every later transfer. So could whoever found its node key, which a retired
validator may lose or sell, and which nobody replaces once the bank is gone. A member that expected to be removed had only to leave first.

**Cause.** Only an absent member with a seat could be removed.

**Fix.** `Remove` takes effect at once for a member without a seat. As before, it is let in while others may need its history, and `SetCeiling` readmits it. A request for a seat is dropped, so it is no defence.
The governors gain no power over the committee, since `CancelJoin` could already keep it from a seat.

**Test.** `a_member_that_has_left_can_be_shut_out_once_it_is_released`, in `ledger/tests/rules/governors.rs`.

**Cost.** The motion's digest has a new occasion for such a member. Nothing happens by itself: a member may be admitted only to read.
