# 306. X7: short responses that were not read were charged to nobody

**How it showed.** A response of up to 1 KiB that waited for the caller's window was held with no charge. A credential could have 256 on each of its connections.

**Cause.** The call's own charge was meant to cover it, but ended with the call's task, which does not wait for the last bytes.

**Fix.** Every unsent part of a response keeps its call's charge.

**Test.** `a_short_response_that_is_not_read_keeps_its_calls_charge`.

**Cost.** A call's 16 KiB stay charged until its response is written.
