# 376. W4: rotating observers could grow the queue of claims to a checkpoint

It was argued beside [M10](207-answers-by-member.md), and shown only on the queue itself.

**Cause.** Each node key that claims a later checkpoint waits to be asked, and 25 are asked in a second. The queue had no capacity, and a member can have any number of keys in turn.

**Fix.** It holds 4,096 claims, and drops those of the member that has the most.

**Test.** `a_member_that_rotates_its_observers_crowds_out_only_its_own_claims`.

**Cost.** None.
