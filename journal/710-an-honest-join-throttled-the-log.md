# 710. W30: an honest join throttled the log for its whole state sync

Found by attacking the fix for [S1](655-a-throttle-for-a-newcomer.md).

**How it showed.** In the simulator, nobody was Byzantine and clients sent 30,000 transfers a second. An epoch closed while a newcomer fetched the state. The log then took 14,000 a second until the sync ended,
14 s later, and transfers waited for up to 14 s in place of 40 ms. The next roll call was a day away. A longer sync would have had a minute of that, and then a tenth of its time.

**Cause.** Any node that had missed a roll call, or had once been at the head, could use the rationed time. That time is there to keep a node near enough to answer an early roll call. One that is lost already is
better left to catch up, since it has the last tenth of the epoch in any case.

**Fix.** A node that lags says whether it is *slipping*: it was near the head, and has not since been 500,000 entries or 160 MiB behind. Only such a node gets rationed time. Any that lags still gets the last tenth of the epoch and the roll call.

**Tests.** `throttling::an_honest_newcomer_that_misses_a_roll_call_slows_no_client`, and two in `replica/src/ordering/throttle.rs`.

**Cost.** `Lagging` is a byte longer. A node that is lost has only a minute's help before an early roll call. That is all that it was promised, since one Byzantine validator can use up the rationed time.

**What remains** is what the throttle is for, since a node cannot tell an attack from its own slowness. At that load, a newcomer that was paused for five seconds had the log throttled for four, and transfers waited for 4.4 s.
One that is still syncing in the last tenth of the next epoch, or at an early roll call, has it throttled for that time, and a greater load than the log then takes can wait for over 30 s.
That was [W33](780-a-newcomer-that-is-still-syncing.md), and the pause is [S51](891-a-paused-newcomer-throttles-the-log.md).
