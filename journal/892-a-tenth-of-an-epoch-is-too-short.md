# 892. BUG: S52, a tenth of an epoch can be too short for a newcomer under siege

**Open.** The join and every leave wait, so the attackers' share does not grow. It is what remains of [S1](655-a-throttle-for-a-newcomer.md).

**How it showed.** In the simulator, attackers with a fifth of the stake used up the rationed time, and then filled their turns for a whole epoch. A newcomer that asked for a hundredth of the stake had to replay, as it would
if the state were large. With epochs of 30 s it was 2.4 million entries behind at the scheduled close, and got no seat. Nothing stops them from doing so in each epoch.

**Cause.** The throttle is sure only for the last tenth of the epoch and the roll call. The newcomer needs as long as its share of the crowded servers takes to give it the state, or the entries if that is quicker.
That share is about 5 MiB/s for the smallest among equal seats, and less if Byzantine members have most of the seats. So by estimate, epochs of a day are too short for a state of over 40 GB.

**No fix was tried.** More time for the throttle is as much more for a newcomer that lies, which is [S51](891-a-paused-newcomer-throttles-the-log.md). Longer epochs help, and so does asking for more stake.

The other limits of S1 break no promise. A newcomer that misses an early roll call, or its first, keeps its request for the next scheduled one, and [P18](../docs/reference/promises.md) sets no time.

**Test.** `blinded_newcomers::a_small_newcomer_answers_a_scheduled_roll_call_however_short_the_epochs`, which is expected to fail. It has one epoch of 15 s.
