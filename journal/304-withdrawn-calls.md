# 304. X5: withdrawn calls piled up on the admin port

**How it showed.** A stranger opened and reset HTTP/2 streams by turns. The node held 256 calls for each connection, with their parsed headers, where two were allowed.
120 connections took it from 13 MiB to 1.5 GiB, and now take it to 55 MiB.

**Cause.** A reset frees its stream at once, but the call is held until its task has had a turn. The admin port charges nobody for that.

**Fix.** A connection has at most twice as many tasks as it may have streams. Further calls get `REFUSED_STREAM`, which is safe to retry.

**Test.** `calls_that_are_withdrawn_at_once_do_not_pile_up`.

**Cost.** None for a caller that withdraws all its calls once and makes them again.
