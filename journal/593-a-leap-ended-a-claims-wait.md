# 593. T35: a leap of the clock ended the wait of a claim to stand in

It was found by attacking the fixes of [S20](530-a-retired-key-that-stands-in.md) and [T31](481-a-pause-is-no-wait.md), each of which had missed the other.

**How it showed.** A forger claimed a seat with a retired voting key, and the validator's clock was then put forward. The forger became a peer in under a second, and led it into a false epoch.

**Cause.** A claim's three seconds were a deadline on the clock, and were not among the waits that a pause or a leap prolongs.

**Fix.** They are now.

**Test.** `a_leap_of_the_clock_does_not_end_the_wait_of_a_forgers_claim_to_a_seat`, in `rival_checkpoints/`. No model had S20's wait, and `spec/handover/src/hearing.rs` now does.

**Cost.** A validator that is paused while a claim waits has the rest of that wait still to go.
