# 616. BUG: a crowd has the full rate again as soon as blocks are empty

This is the crowd on a slower machine, of [K20](199-a-crowd-on-eight-cores.md).

**How it showed.** `load::a_crowd_holds_no_transfer_for_five_seconds_on_a_slower_host` held a transfer for 16 s.

**Cause.** There were two. A node forgot that processors were short 2.4 s after it had last checked a payload. Blocks are empty in a lull and after views have failed, so the crowd got the full rate just when ordering could least afford it, and more views failed.
And five answers a second from each of two queues, at up to a megabyte each, were still too much for such a host.

**Fix.** The measure is kept for 30 s, and fetches may be up to 600 ms apart. With only the first change, six seeds had 4.1 to 5.2 s, and in runs of 40 s waits grew to 49 s and more. With both, those seeds have 1.7 to 2.0.

**Test.** `load::a_crowd_holds_no_transfer_for_five_seconds_on_a_slower_host`, which is no longer expected to fail.

**Cost.** Where checking a block waits over 20 ms for a processor, an observer or a seat that is behind is served up to three times more slowly. An observer stays so for 30 s after the last payload.

**Still open.** Seats have the full rate once the log has stood still for 2 s, since a server cannot tell them from one that the quorum needs. So on a host that slow, a crowd fills the links in a lull, and the transfers that end it wait for 10 s.
`load::nor_does_a_crowd_that_has_the_host_to_itself_in_a_lull` is expected to fail. After a lull of 40 s they waited for 27 s. Pacing those seats too would slow the one that a bare quorum waits for.
