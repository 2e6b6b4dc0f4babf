# 847. BUG: W40, a state sync never ended if every answer took over 30 s

Found by attacking the fix for [W35](846-a-slow-replay-gives-way.md), which sends more nodes that way. It is older than that fix.

**How it showed.** In the simulator, nobody was Byzantine. One validator of four was down, one had an empty disk, and the other two took 40 s for a read or a step of the executor. The sync had not ended after an hour, and the quorum needed it.

**Cause.** A sync's timeouts stopped growing at 30 s, and a late answer is dropped.

**Fix.** That cap is 1/32 of the time that the sync has taken, if that is more.

**Test.** `slow_network::a_state_sync_ends_although_every_answer_takes_forty_seconds`, in which the sync takes 25 minutes.

**Cost.** None in the first sixteen minutes of a sync. After that, a peer that has raised its timeout by being late again and again can hold one request for 3% of the time so far. No format changed.
