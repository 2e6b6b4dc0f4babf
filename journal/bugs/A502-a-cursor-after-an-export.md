# A502. A cursor from before an export hid the new network's events

**Found by** a tester of the core.

**How it showed.** A caller went on from its stored cursor, and got only the last 5 of 25 payments.

**Cause.** A cursor was a position, and the new network counts from 1 again.

**Fix.** Callers get cursors that are shifted by up to 400 billion entries, as the network's id decides. Another network's then lies before the log or beyond it, and gets 400. It passes only by a chance of the log's length in 400 billion.

**Test.** `neither_of_two_networks_takes_the_others_cursor`.

**Cost.** None. No release has given out unshifted places.
