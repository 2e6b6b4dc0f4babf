# F5002. On slow disks, validators closed the epoch without their own answers (fixed)

**Found by** a tester of the checks, on 0.4.0, who slowed every sync to see why tests fail now and then.

**How it showed.** With each sync 300 to 700 ms longer, four healthy validators said `close` while their answers to the roll call were still being written. The protocol version did not move, no voting key was replaced, and each was counted absent.

**Cause.** The grace ended after 2 s, whatever had become of the node's own answer, which takes several syncs on two machines.

**Fix.** The grace is at least twice as long as the node's own answer took, and at most 30 s longer than it was. A node that has not begun to answer, and one whose answer takes under a second, wait as before.

The tester's patch ended the grace as soon as the own answer was signed. Three validators would then have left out a fourth whose disk was a little slower still. Only the time of a `close` changes, so the model of the roll call, in which a grace may end at any moment, is as it was.

**Tests.** `a_validator_whose_own_answer_is_slow_gives_the_others_as_long_again`, and `an_own_answer_that_is_never_signed_does_not_keep_the_epoch_open`. A scenario with slow syncs passed without the fix, since the scripts' disks ignore that setting, and was not kept.
