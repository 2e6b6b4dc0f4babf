# G5015. `/health` passed while the key file could not be written (fixed)

**Found by** a tester of the gateway, in release 0.4.0.

**How it showed.** The key file's disk was full. Look-ups got 503, and a fifth of new orders no outcome, while `/health` gave 200.

**Cause.** The keeper's failure counted only while the file had never been proved.

**Fix.** A failure that has lasted three seconds counts too.

**Cost.** None.

**Test.** `a_file_that_was_proved_once_is_a_hindrance_while_it_keeps_failing`.
