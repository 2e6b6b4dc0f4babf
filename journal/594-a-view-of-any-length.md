# 594. T36: a view that outlasted a start's own ceiling forked the log

It is what the fix of [T30](480-a-view-that-outlasts-the-wait.md) left, and was listed as part of N1, with no test.

**How it showed.** As in T30, but the other validators' timeouts were longer than the rolled-back one's. The Byzantine leader waited until that one had timed out with too low a QC, and only then showed the block
to the second honest voter. That voter had been heard all along. A transfer with a receipt was replaced.

**Cause.** The wait for the others' timeouts ended two seconds after the validator's own ceiling on a turn. It needs some limit, or one seat that answers pings and signs nothing would stop the log.

**Fix.** The limit now runs only once the validator's timeout is all that a TC lacks. Until then nobody can need it. At that point honest validators have timed out that make a blocking stake with it.
So once its own ceiling has passed, it repeats its challenge, with the view for a nonce. That counts as a timeout does towards giving the view up.
Every honest voter therefore times out within the two seconds, whatever its settings, unless it is cut off. A Byzantine seat gains nothing, since it could send a timeout.
The second view that it sits out keeps the old limit, since whatever ended the first has brought the QC. Timeouts only come sooner or later than they did, so the models are unchanged.

**Tests.** In `old_keys_disk.rs`: `nor_in_one_that_outlasts_its_own_ceiling` for the wait, `nor_in_one_that_only_the_second_voter_lets_last` for the challenge, and
`two_starts_that_know_nothing_of_each_other_do_not_wait_for_ever`, which the wait alone would fail.

**Cost.** If a seat answers pings and signs nothing while a needed validator starts, the first view that it sits out can last two seconds longer than the others' timeouts. A challenge whose nonce is the view has a new meaning.
