# 628. W27: challenges kept timeouts from growing by failures alone

Found by attacking the fix for [C6](186-timeouts-without-limit.md).

**How it showed.** In the simulator, reading the history took 12 s, which no ping shows. One validator of four closed epoch after epoch in its own views, so that an honest one always needed a replay. A transfer was not placed in three hours.

**Cause.** A validator that starts resets the time of failures once, until a blocking set has. A challenge was taken for a start. But a validator that has made no voting key since it started sends one in every epoch.
With the attackers' own challenges that was a blocking set, again and again.

**Fix.** A new connection is taken for a start instead. Attackers cannot make an honest validator open one.

**Test.** `slow_network::challenges_do_not_keep_timeouts_from_growing_by_failures_alone`, in which the transfer is now placed after an hour and a half. That test [came to pass without this fix](946-attacks-on-the-fixes-for-progress.md), so `a_challenge_does_not_undo_the_growth_of_timeouts` guards it.

**Cost.** A link that keeps breaking now resets that time as a loop of crashes does, if attackers make up the blocking set. That was [W31](711-links-that-keep-breaking.md). No format changed.
