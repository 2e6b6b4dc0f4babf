# 780. BUG: W33, an honest newcomer that is still syncing throttles the log

**Open.** It costs time, and no answer is wrong. It is what remains of [W30](710-an-honest-join-throttled-the-log.md).

**How it showed.** In the simulator, nobody was Byzantine and clients sent 30,000 transfers a second. A newcomer missed one roll call, and was still fetching the state when the governors called the next.
The log then took about 14,000 a second, and five seconds of that load made transfers wait for 6.9 s in place of 40 ms. The throttle can last for a minute there, and for a tenth of the epoch before a scheduled roll call.
With 100,000 a second and 1.3 million accounts, transfers waited for up to 38 s, which is over the 30 s of [promise P11](../docs/promises.md).

**Cause.** Any newcomer that lags has [the throttle](655-a-throttle-for-a-newcomer.md) at those times, since a node cannot tell an attack from its own slowness.

**No fix was tried.** Without the throttle, Byzantine leaders can keep a newcomer from the roll call.

**Test.** `throttling::nor_does_one_that_is_still_syncing_at_the_next_roll_call`, which is expected to fail. It allows a wait of a second, like the test before it, which lacks the second roll call and passes.
The run that passes 30 s takes a minute and a half, and is not among the tests.
