# 627. W26: a validator with a slow disk did not replay while it kept timing out

Found by attacking the fix for [W25](626-a-slow-validator-that-cannot-vote.md).

**How it showed.** Nobody was Byzantine. One validator of four was down, and another returned far behind, with a disk that took 30 s. It neither replayed nor synced the state, and nothing committed for an hour.

**Cause.** A replay and a state sync each wait for one write of the signing record. They waited until no write at all was outstanding. But a timeout is signed again about twice a second until its view ends, so a slower disk always had one.

**Fix.** They wait only for their own write, and those before it.

**Tests.** `slow_network::a_validator_that_keeps_timing_out_on_a_slow_disk_still_replays`. The first case is `a_validator_that_must_catch_up_on_a_disk_of_thirty_seconds_only_slows_the_log`, where the transfer now takes under half an hour.

**Cost.** None.
