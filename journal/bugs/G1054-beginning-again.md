# G1054. A gateway that could not begin itself again died of a broken pipe (fixed)

**Found by** [a tester of the gateway](../3110-testing-the-gateway-and-the-treasury.md). No release had it.

**How it showed.** A gateway whose file was deleted or replaced just as it started went on, but SIGPIPE then ended it. One that was started through the dynamic loader did not start at all.

**Cause.** It runs itself again to set its allocator. Rust makes SIGPIPE deadly before an `exec`, and leaves it so if that fails. And under the loader, the running program is the loader, which was given the wrong words.

**Fix.** It takes its words from the kernel, runs its own file even if that is deleted, and catches SIGPIPE if it must go on as it is. With no `/proc` it does not try.

**Test.** `a_gateway_starts_through_the_loader_and_from_a_deleted_file_and_survives_a_broken_pipe`. It does not reach the handler, since the deleted file now runs.
