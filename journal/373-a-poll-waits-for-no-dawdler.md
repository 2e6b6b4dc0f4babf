# 373. V21: one slow endpoint held up every poll

A break of the fixes for [G5](165-a-poll-waits-for-most.md) and [V8](360-enough-endpoints-must-vouch.md).

**How it showed.** One of three endpoints gave one checkpoint at a time, each just within the timeout. In a halt, a Java client then got no receipt, and in Rust `refresh` failed, as
`receipt verify` would. With one of four down, a Rust client could read nothing, though half of its endpoints had caught up. Each Rust poll also began another such walk, on a socket of its own.

**Cause.** Unless most had caught up, a poll waited for all. Each page had a timeout, but a comparison had none, and any checkpoint with a false parent starts a walk through all that the client holds.

**Fix.** Once most comparisons have ended, and not all by failing, the rest get three seconds. They go on in the background, so that a fork is still found. Rust walks each endpoint's
checkpoints once at a time, as Java does. Python already ended a comparison after three seconds.

**Tests.** `one_endpoint_cannot_hold_up_the_polls_in_a_halt` and the two after it, and its like in `DistantTest`.

**Cost.** An honest endpoint that needs over three seconds more than most counts only in the next poll.
