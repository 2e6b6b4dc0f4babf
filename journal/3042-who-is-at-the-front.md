# 3042. The laggard at the front is the one that lacks least

**The problem.** Twenty of 23 validators restart together. In most seeds all were level in 13 to 18 s, but in some nearly all stayed behind for 15 s more ([R881](bugs/R881-stale-proposals-behind-a-slow-first.md)).

**The cause.** A trace of the pages showed that the front kept changing hands. A server ranked each laggard by the latest position that it had asked for. A replay asks for four ranges at once, so where the gap is only a few pages, that position is near the head as soon as the replay begins.
Each laggard that began its second replay thus passed those that had nearly finished theirs. That is last come, first served. Eighteen ended their first replay within eight seconds, and one of them became a server.

**The fix.** A server ranks a laggard by the earliest of its last four requests in its present replay, and breaks ties for the replay that began first. No message has changed, and a liar's advance is still bounded by the least gap that it has claimed.

| Seconds until all are level | Seed 0 | 2 | 4 | 5 | 9 | 10 |
|---|---|---|---|---|---|---|
| Before | 30 | 17 | 20 | 15 | 19 | 18 |
| After | 12 | 11 | 13 | 11 | 14 | 12 |

Those are the flags of `twenty_of_23_validators_that_restart_together_all_catch_up`, which now allows 16 s.

**Wrong guesses.** We first blamed the scale of the scenario, in which a page takes longer than a server keeps a request. We also thought of keeping all the blocks that arrive during a replay, so that the gap cannot grow. Neither was needed.
