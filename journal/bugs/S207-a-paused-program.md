# S207. One paused program hung every command on its profile

**Found by** a tester of the command and the SDKs.

**How it showed.** `transfer --timeout 2s` was still running after 45 s.

**Cause.** Every file lock was awaited with no limit.

**Fix.** Locks are polled until a timeout. The command uses `--timeout` for each, and an outbox its call's. For the trust file and the position, Python waits 1 s and tries again, Java waits 5 s, and Rust 30 s unless `set_lock_timeout` says otherwise.

**Test.** `test_a_paused_program_that_holds_a_lock_hangs_no_call` in `sdk/faults/test_outbox.py`.

**Cost.** A contended lock is taken up to a millisecond late, and in no fair order.
