# I736. Two commands gave up long before their timeout

**Found by** a tester of ISO 20022, in `bench/day`, which now halts the log.

**How it showed.** While every validator was paused, `epochal trust show --timeout 3min` failed after 3.2 s, with "no validator gave its checkpoints". 486dc0ef does the same.

**Cause.** It polled the endpoints once, and so did `governor close` to learn the epoch.

**Fix.** Both ask again until their time is up, as the search for a first checkpoint does. `receipt verify`, `trust renew` and the disaster's commands still poll once.

**Test.** `commands_that_need_the_latest_checkpoint_wait_through_an_outage`.
