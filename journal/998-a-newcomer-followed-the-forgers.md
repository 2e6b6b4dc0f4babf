# 998. BUG: T72, a newcomer in doubt followed the forgers

It came with [T70's fix](965-a-rival-stopped-a-newcomer.md), which is now undone.

**How it showed.** In the simulator, a newcomer missed the close that seated it. Some of the four old node keys showed it the true checkpoint, and others a rival that a quorum of retired voting keys had signed.

| Show the rival | Show the truth | With T70's fix | Without it |
|---|---|---|---|
| 1 or 2 | 0 | Follows the rival (T1) | Follows the rival (T1) |
| 1 | 1 | Follows neither | Stops |
| 1 | 2 | Follows the truth, and votes | Stops (T70) |
| 2 | 1 | **Follows the rival** | Stops |
| 2 | 2 | Follows neither | Stops |

In the fourth row an honest node took a forged checkpoint although it held the true one, and the checker reported two checkpoints for one epoch. It did so whether or not the rival seated it.
It was not ready for reads. The run ends at that report, so no vote or false entry in the forged epoch was shown.

**Cause.** A node that goes on in doubt follows what over a third has named, if no other third contradicts it. For a seated validator that is [part of T1](815-a-third-against-a-third.md). The fix extended it to newcomers, which until then stopped.

**Fix.** A node in doubt without a seat stops again. A halt that a digest ends is better than a fork. No other fix for T70 was tried. One could let such a newcomer go on, but follow only what a quorum has named, though that would not end the stall in T70's own test.

**Test.** `a_newcomer_that_is_shown_two_checkpoints_stops_rather_than_follow_the_forgers`, in `rival_checkpoints/`, fails with T70's fix in place.

**Cost.** T70 is open again, and takes a weaker attacker than this did: a quorum's retired voting keys, and one old node key. No format changed.
