# 891. BUG: S51, a newcomer that falls behind throttles the log

**Open.** It costs time, and no answer is wrong. It is what remains of [W30](710-an-honest-join-throttled-the-log.md) and [W33](780-a-newcomer-that-is-still-syncing.md).

**How it showed.** In the simulator, clients sent 30,000 transfers a second, and a newcomer that had followed the head was paused for five seconds. The log then took about 14,000 a second, and transfers waited for 4.2 s in place of 40 ms.
A newcomer that stays behind, or a Byzantine one that says so, has the throttle for a minute at a time, and for the last tenth of the epoch. W33 showed that a greater load can then wait for over 30 s.

**Cause.** It is what [the throttle](655-a-throttle-for-a-newcomer.md) is for. Validators cannot tell such a node from one that Byzantine leaders have outrun.

**No fix was tried.** Without the throttle, those leaders keep a bank out for good. The governors end it by cancelling the request.

**Test.** `throttling::nor_does_one_that_was_paused`, which is expected to fail. Like W33's, it allows a wait of a second.
