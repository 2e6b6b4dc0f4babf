# Q413. A connection that was silent before its handshake was never left

**Found by** a tester of the SDKs, in Java. After the endpoint was sound again, ten calls of ten failed.

**Cause.** gRPC for Java has no deadline for HTTP/2's handshake, and pings only a connection that has finished it. Its TLS handshake has one. Rust had the opposite fault: no deadline for TLS. Without TLS it took 40 s, which is longer than a command's timeout. Python closes the connection of each attempt that it gives up, and was sound.

**Fix.** Java gives up a connection that is not ready in 10 s. Rust gives TLS 10 s, and pings after 10 s of silence and waits 10 s more, as Java does.

**Test.** `test_a_connection_that_never_speaks_is_given_up` in `sdk/faults/test_vouching.py`.

**Cost.** Java reads the channel's state at each unary call. Rust leaves a paused node's connection after 20 s instead of 40 s.
