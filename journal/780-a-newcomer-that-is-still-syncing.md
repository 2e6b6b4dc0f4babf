# 780. BUG: W33, an honest newcomer that was still syncing throttled the log

It is what remained of [W30](710-an-honest-join-throttled-the-log.md).

**How it showed.** In the simulator, nobody was Byzantine and clients sent 30,000 transfers a second. A newcomer missed one roll call, and was still fetching the state when the governors called the next.
The log then took about 14,000 a second, and five seconds of that load made transfers wait for 6.9 s in place of 40 ms. The throttle could last for a minute there, and for a tenth of the epoch before a scheduled roll call.
With 100,000 a second and 1.3 million accounts, transfers waited for up to 38 s, which is over the 30 s of [promise P11](../docs/reference/promises.md).

**Cause.** A node without a state counted itself as at position 0, and so as far behind. But all that it needs of the log is the effects, and while it keeps up with those [the throttle](655-a-throttle-for-a-newcomer.md) ends its sync no sooner.

**Fix.** A node that has not reached the head since it started does not lag during its first state sync, unless the log has outrun it: it lacks the effects of 500,000 entries, or 8 MB of them, or has had to begin another pass.
One that attackers have driven from the head, or into a second sync, lags as before. So does one that is outrun in the replay that follows.

**Tests.** `throttling::nor_does_one_that_is_still_syncing_at_the_next_roll_call`, which is unchanged. `blinded_newcomers::a_newcomer_that_is_outrun_in_its_first_state_sync_has_the_throttle` has the other side,
with two tests in `replica/src/sync/state/tests`.

**Cost.** A roll call no longer waits its minute for such a node, so one that would have finished within that minute is seated a close later. Attackers can make it lose one pass, with [an oversized block](196-d10-oversized-effects.md), before it asks for the throttle. No format changes.
A newcomer that does fall behind still slows the log, which is [S51](891-a-paused-newcomer-throttles-the-log.md).
