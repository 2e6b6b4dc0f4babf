# R904. A starved bare quorum can stall for over ten seconds

**Open. Found by** running `one_restart_stalls_a_starved_bare_quorum_for_under_ten_seconds` with [leaders that stay](../2700-a-leader-stays.md).

**What happens.** Seven validators share one core that is sixteen times slower than the table says, and are offered several times what they can settle. Two are killed, and a third restarts.
Every transfer settles in the end. These are the longest times with no receipt, in seconds:

| Seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| Leaders rotate | 9.5 | 10.8 | 9.8 | 9.1 | 12.6 | 9.0 |
| They stay | 13.6 | 9.1 | 11.9 | 11.0 | 12.0 | 6.1 |

So rotation breaks the limit too, and its test passes by the luck of its seed.

**Cause, as far as it is known.** With seed 0, nothing has committed since the load began. A round takes longer than the wait for a QC, so one or two validators time out early, and the rest are then no quorum.
Seven views fail before one commits. None of them lasts longer than the longest under rotation.

**What was tried.** The fix of [R901](R901-a-validator-that-could-vote-no-more.md) changes none of these figures for seeds 0 to 2.

**Test.** `a_starved_bare_quorum_stalls_for_under_ten_seconds_where_leaders_stay` has the same seed and limit. It fails in another way if a transfer never settles.
