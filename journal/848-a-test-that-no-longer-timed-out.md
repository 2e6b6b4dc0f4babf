# 848. W26's test no longer met its bug

**How it showed.** The planted bug `a_replay_waits_for_every_pledge` passed [W26](627-a-replay-that-waited-for-every-pledge.md)'s test. The fix itself was still in place.

**Cause.** That test lost every timeout from the validator's start on. Since then, a validator that sits a view out has come to hold back its timeout until it has the others'. So it signed none, and its disk was idle.

**Fix.** `slow_network::a_validator_that_keeps_timing_out_on_a_slow_disk_still_replays` now loses timeouts only from a later view on, and entries until the validator has sent its timeout there ten times. It fails with the planted bug.
The old scenario stays, unchanged, as `a_validator_that_holds_back_its_timeout_on_a_slow_disk_still_replays`.
