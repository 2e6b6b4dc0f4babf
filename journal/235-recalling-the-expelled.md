# 235. Q6: one member could let every evicted or removed member connect again

**How it showed.** In an attack on the fixes for D1 and M15. Claims are skipped once a quorum has made them, so every claimant is needed.
One that withdrew took back all releases, and the expelled members and their observers could read the ledger until another member claimed.
An honest change of disk did the same.

**Cause.** An expelled member may connect whenever it is not released, and any withdrawal could end a release.

**Fix.** An expelled member is recalled only once those who do not claim its history are a quorum. Until then a third of the stake does, and
so some honest member. The others are asked to claim as soon as the claimants are no quorum, whether by a withdrawal or because the
committee has grown.

**Test.** `a_removed_member_is_let_in_again_only_if_no_honest_member_need_hold_its_history`.

**Cost.** A rule of the ledger changes, and no format. For an expelled member a release can stand on one honest holder, until the others
have claimed.
