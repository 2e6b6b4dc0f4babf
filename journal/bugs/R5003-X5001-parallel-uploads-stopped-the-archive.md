# R5003 and X5001. Parallel uploads stopped the archive on a narrow or throttled link

**Found by.** Two testers of the archive.

**How it showed.** With a backlog, on an uplink of 24 Mbit/s or at a store that throttles, hardly any segment arrived.

**Cause.** The width learned only from reads, and governed uploads too.

**Fix.** Uploads have a limit of their own. It grows by one after a few quick parts, is halved by a slow or failed one, and is then slower to grow again.

**Cost.** A backlog on a good link begins two wide, for the first 24 parts or so.

**Test.** `width::tests::uploads_widen_while_they_are_quick_and_are_slow_to_widen_again_after_a_refusal`.

**What was considered, and what is left.** Halving the one width would not do, since the reading back of the next upload widens it again at once.

**It is mended only in part.** If a fast link turns narrow, the round that is already wide is still lost. In the tester's script that took 150 s, after which the node kept all that it sent, at the link's rate. The script watches for 110 s, and so still reports the bug. A store that throttles was not tried.
