# 935. Y30: a challenge from an earlier view let a rolled-back validator bypass a block

It was found by attacking [802](802-a-timeout-held-in-the-second-view.md), but is as old as the fix of [T10](342-a-forgotten-qc.md).

**How it showed.** As in T10, a validator had forgotten a QC, and held its timeout for those of the others. The second honest voter had restarted some views before, and had fallen behind. Its challenge reached the
rolled-back validator, which took that in place of a timeout. The voter then caught up, and completed a commit with the forgotten vote. It was cut off for a second, and a transfer with a receipt was replaced.

**Cause.** A challenge was taken to say that its sender votes on nothing in the receiver's view. But a validator sits out only the view in which it finds its quorum, and the next. Both may be over.
The model `hold.rs` had no challenges.

**Fix.** The high half of a challenge's nonce now names a view through which its sender will sit out, as a reminder's whole nonce already did. It stands in for a timeout only if that view is no earlier than the one
in which the receiver found its quorum. So a timeout is only held for longer than it was. The model now has challenges, and the flaw `StaleChallengeCounts`.

**Tests.** In `old_keys_disk.rs`, `a_voter_that_sat_out_an_earlier_view_is_still_waited_for` has a reminder, and `so_is_one_that_began_to_start_in_an_earlier_view` a first challenge. Each had two entries at one position.

**Cost.** Only 32 bits of the nonce are random. No layout changes. Two needed validators that start together, and are both two views behind as they challenge each other, hold their timeouts until they remind each other at the end of the turn.
