# 166. E3: a payment settled after its deadline

Also G17.

**How it showed.** `--deadline 2027-01-02T13:02:20.698654+02:00` was read as UTC, two hours late. And a rerun under an idempotency key paid
after the first run's deadline.

**Cause.** The parser of times skipped six bytes that began with `+`. The Rust and Python outboxes signed a request that had lost its
sequence with the present call's deadline.

**Fix.** The command splits off the zone itself, applies an offset, and refuses any other ending. A request that is signed again takes the
deadline of the one that it replaces, as it always did in Java.

**Tests.** `a_time_with_an_offset_is_read_as_that_moment_or_is_refused`, `an_offset_is_applied_and_any_other_ending_is_refused`,
`rerun_deadline.rs`, and `a_request_that_is_signed_again_keeps_its_deadline` in Rust and Python.

**Cost.** None.
