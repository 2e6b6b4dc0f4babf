# A601. After an outage, Python works off its backlog one call at a time

**Found by** a tester of the core.

**How it showed.** A client with under half a core sent 25 transfers a second through 16 s with no quorum. Its 400 waiting calls then took 11 to 14 s, where 400 made at once took under a second. In a long run with faults, one call waited for 198 s, probably for the same reason. Nothing was lost, and no answer was wrong.

**Cause.** The `Batcher` cuts a batch after 32 ms at most, and only then does the batch wait for a place. So calls that trickle in during an outage never merge, and each has a certificate of its own to verify.

**It is open, and no fix was tried.** The tester proposed to leave calls in the queue while no place is free. Java and Rust were not tested for it.

**Test.** `test_calls_that_waited_for_a_place_in_an_outage_leave_in_batches`, in `sdk/python`, is expected to fail.
