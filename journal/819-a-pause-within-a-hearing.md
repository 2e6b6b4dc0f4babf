# 819. T61: a hearing that began before a long pause vouched for the time after it

It was found by attacking the fix of [T35](593-a-leap-ended-a-claims-wait.md), and the rule of [T31](481-a-pause-is-no-wait.md) that it extends.

**How it showed.** A validator was paused in a hearing, and an epoch closed meanwhile. Forgers with the keys that this retired were then under a second ahead of the honest validators, and led it away in three ways.

1. The seats' answers had lain in its buffers. It took them for a fresh quorum, and committed a false sequel.
2. It had had no answers, but only a tenth of a second of the hearing was left.
3. A stranger had shown it a true checkpoint, and added a forged end of the next epoch to what was left of that hearing.

**Cause.** A pause put the end of a hearing off, and no more. But what was heard before it says nothing of a close during it.

**Fix.** After a pause or a leap of three seconds every hearing begins anew, and only answers to later pings count. A claim to stand in still goes on where it was: one that is older than the close was made with a key that sat.

**Tests.** In `rival_checkpoints/`, `a_hearing_that_began_before_a_long_pause_does_not_vouch_for_the_epoch` has the first two, and `the_rest_of_a_hearing_of_strangers_does_not_do_for_a_later_checkpoint` the third. The model is `hearing/WaitOutlastsAClose`.

**Cost.** Up to three seconds after such a pause, for a validator that cannot reach a quorum.
