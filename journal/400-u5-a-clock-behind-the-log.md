# 400. U5: a clock that is behind the log's kept the read gate open

A variant of B9, which [272](272-u3-an-old-commit-opens-the-gate.md) and [273](273-pings-for-a-ledger-that-lags.md) left open.

**How it showed.** In the simulator, a node's clock was five minutes behind the others'. With a lagging executor, or behind a clogged link, it told new clients that transfers had no entry
which had been saved for up to half a minute. No clock need be wrong at the time: after clocks that were all fast are put right, block time stands in the future.

**Cause.** A commit counted as news of the time that it bears, and that was read against the node's own clock. To a clock that is behind, every commit seems new.

**Fix.** The time of a commit counts for nothing. Only a quorum's answers to pings keep the gate open, once the ledger has reached what was then known to be committed. That rule was there
already, for a clock that is ahead, and needs only the rate of the node's own clock.

**Tests.** `a_clock_that_is_behind_the_log_does_not_hide_an_executor_that_lags` and `a_clock_that_is_behind_the_log_does_not_hide_a_link_that_falls_ever_further_behind`.

**Cost.** Each node pings every validator about once in two seconds, unless its regular pings reach a quorum, as they do in a small committee. A node that gets commits, but no answers from a quorum, serves no reads.
A ledger that is about two and a half turns behind can shut the gate, and no longer only one that is five behind. No format changes.

A machine that is suspended with all its clocks cannot know that time has passed, and answers for up to five turns after it resumes.
