# 402. U7: refusals that the caller never read were charged to nobody

**How it showed.** A credential had no memory left, and granted no window. The node held the body of a 429 for each further call, up to 256 on each of its connections.

**Cause.** A response is covered by its call's charge, and a call that is refused has none.

**Fix.** A connection has at most eight refusals whose bodies wait. Further ones have only a status and `retry-after`, which need no window. A refusal in gRPC never had a body.

**Test.** `refusals_that_are_not_read_do_not_pile_up`.

**Cost.** In a burst over HTTP/2, a 429 or a 401 may come without its `error`. Headers still wait while the socket itself is full, within the bound of [307](307-calls-from-a-caller-that-reads-nothing.md).
