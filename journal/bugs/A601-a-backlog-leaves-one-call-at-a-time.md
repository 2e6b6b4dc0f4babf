# A601. After an outage, Python works off its backlog one call at a time

**Found by** a tester of the core.

**How it showed.** A client with under half a core sent 25 transfers a second through 16 s with no quorum. Its 400 waiting calls then took 11 to 14 s, where 400 made at once took under a second. In a long run with faults, one call waited for 198 s, probably for the same reason. Nothing was lost, and no answer was wrong.

**Cause.** The `Batcher` cuts a batch after 32 ms at most, and only then does the batch wait for a place. So calls that trickle in during an outage never merge, and each has a certificate of its own to verify.

**Fix.** The `Batcher` cuts no more batches than there are places, so the calls that wait stay in its queue and leave together. On a busy host, in one run each, the tester's 400 calls took 3.2 s and 2.6 s of processor time, against 9.2 s and 6.1 s before. The calls that hold the places, 128 at most, still go singly.

Java and Rust were read for the same mistake, and not run. Both keep single calls in their queues, and form a batch only as they send it.

**Tests.** `test_calls_that_waited_for_a_place_in_an_outage_leave_in_batches` and `test_a_call_that_waits_leaves_when_a_batch_whose_callers_gave_up_has_ended`, in `sdk/python`.

**Cost.** None was seen.
