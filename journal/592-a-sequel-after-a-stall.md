# 592. T34: a false sequel to the old epoch was executed without a hearing

It was found by attacking the hearing of [T1](260-a-rival-that-comes-first.md). The first case was listed as part of T1.

**How it showed.** Forgers with the retired voting keys and one node key carried the old epoch on. They were half a second ahead of the honest validators, and a validator that had missed the close committed their entries:

1. if it had been cut off or paused, and not restarted;
2. if it had started three seconds earlier, and had heard nobody since;
3. at once after a start, if an honest validator that had missed the close too made up a blocking stake with the forger.

**Cause.** The hearing ran once, from the start, whether or not there was anything to hear out. And naming the old checkpoint shows only that a peer knows of no later one.

**Fix.** A commit that follows three seconds without one begins a hearing. The validator pings the seats, and executes nothing until they have named its checkpoint in answer, or for three seconds.
Here and after a start they must make a quorum with it, which has an honest member in common with the signers of any close. A validator with a blocking stake of its own is exempt after a stall, since no epoch closes without it.

**What remains.** Forgers who keep its commits coming from the moment of the cut meet no hearing. They are then alone with it for three seconds, or had the keys within three seconds of their retirement.

**Tests.** In `rival_checkpoints/`: `a_validator_that_was_cut_off_or_paused_at_a_close_executes_no_false_blocks`, `a_validator_that_has_heard_nobody_since_it_started_executes_no_false_blocks` and `a_validator_that_reaches_another_that_missed_the_close_executes_no_false_blocks`.
The second is what T1's expected failure used to do. In that, the forgers are now alone with the validator for twenty seconds. The model is `hearing/SequelDoesNotWait`.

**Cost.** After a stall of three seconds, each validator pings every seat, and commits and votes a round trip later. One that cannot reach a quorum loses three seconds, as it now does after a start too.
