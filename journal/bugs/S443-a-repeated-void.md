# S443. A `void` that is run again says that it lost

**Found by** a tester of idempotency keys.

**How it showed.** The second run exited 1 and advised to sign again. With 02233261 it exited 0.

**Cause.** The first void had a tag. The second had none, since the sequence was no longer reserved, and so was another request.

**Fix.** An earlier void counts as its own, unless that was late or is known to be meant for another key.

**Test.** `test_a_void_that_is_run_again_gives_its_first_receipt`, in `sdk/faults`.

**Cost.** Each `void` reads the whole outbox.
