# R5002. A Python program never exited

**Found by** a tester who tried other projects' bug reports.

**How it showed.** An unfinished generator, or a destructor, closed a `Client` while the program was exiting.

**Cause.** `close` waited for the client's thread, which Python no longer runs by then.

**Fix.** While the program exits, `close` does nothing, and any other call raises `OutcomeUnknown`. It costs nothing.

**Test.** `test_a_program_exits_although_that_closes_its_client`.
