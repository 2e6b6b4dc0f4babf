# S903. A thread that outlived the main one kept the outbox locked for ever

**Found by** a tester of the Python SDK. It was never released.

**How it showed.** With a hardware or external key, `submit_once` hung past its deadline once the main thread had ended. The program never exited, and held the outbox's lock.

**Cause.** The key signed in the event loop's executor, which takes no work from then on. The error was only logged, and the Rust client waited for its reply.

**Fix.** Each signature has a thread of its own. If that cannot be started, the client is told so.

**Test.** `test_a_thread_that_outlives_the_main_one_does_not_wait_for_ever_for_a_signature`.
