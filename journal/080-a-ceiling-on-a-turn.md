# 080. A ceiling on a turn

**Problem.** [The search](063-an-adversary-that-searches.md) had four Byzantine validators of ten hold a transfer for over 26 s.

**Cause.** The view timeout was a product of two factors, and Byzantine validators can raise both. In one trace they withheld blocks, so
that the quorum needed validators that had to fetch them. Rounds grew slow, which took the timeout from 0.2 to 1.6 s. Views failed, which
multiplied it by 7.6. The limit on a turn was multiplied too, so it limited nothing: two silent leaders in a row were waited for
5.3 and 8.0 s, and the third would have had 12 s. Each of those failures added to the back-off for the next.

**Options.** Only the last was built.

| | |
|---|---|
| Back off only the configured timeout, and not the measured part | Enough for the search's tiny timers. With production's, failed views alone still give a turn of 13.7 s |
| A fixed limit on a turn | A network that needs longer never commits |
| Back off only after leaders with a blocking set of stake have failed | With 150 seats, every step takes 50 views, even from 0.4 to 0.6 s. [Starved validators](038-starvation.md) need it sooner |
| The same for the limit alone, reset by any commit | A Byzantine leader has its accomplices' votes, so it may commit where honest leaders cannot, and keep the limit low for ever |
| **A ceiling that follows what a blocking set of leaders needed** | Below it the back-off is as quick as it was |

**Choice.** Each validator notes, for each leader, how long its latest turn ran until it first committed or was timed out. It takes the longest
time that leaders with a blocking set of stake all reached. One of them is honest, so the figure is no more than an honest leader needed. The
ceiling is one and a half times that, and at least the four seconds that slow rounds could already make of a turn. While honest leaders
run into the ceiling it grows, until the back-off's own cap is the limit.

It replaces the cap on what slow rounds add to a turn. The back-off of the tenure is removed: a slow network needs time for its rounds, and
the grace period gives that.

The longest wait for a transfer in each of 200 seeds of the strategy, which is `testing/sim/tests/strategies/backed-off-views.toml`. A trial
stops at the bound of 26.5 s.

| | Median | 90th percentile | The worst four |
|---|---|---|---|
| Before | 6.3 s | 10.8 s | all stopped at the bound |
| After | 6.0 s | 9.8 s | 13.7, 13.9, 14.2 and 17.1 s |

**Wrong guess.** That only Byzantine leaders' views failed, so that it would do not to count those. Honest leaders' views failed too, while the
validators that they needed were catching up.

**Not cured.** That remains: by making honest validators lag, Byzantine ones can fail an honest leader's view, and if it runs into the ceiling,
their own turns are half as long again until it next leads. The price of the ceiling is that a large committee which needs turns of over
four seconds, for a reason that its members' own delays do not show, takes a third of a lap of leaders for each step.
