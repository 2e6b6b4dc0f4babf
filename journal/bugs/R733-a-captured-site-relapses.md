# R733. With a small site in the hands of liars, latency rises again now and then

**Open. Found by** its test, once the simulator's genesis listed cosigners. That changed the order of the leaders.

**What happens.** Nine of thirty seats declare one small site, and relay nothing. The network recovers in about five seconds. The test wants every second from the 15th on to have a p99 under 450 ms, and some later seconds have more.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| The worst p99 of those seconds, in ms | 1,203 | 376 | 390 | 380 | 757 | 502 |

**What was tried.** Every figure is the same with the newest rules of pacing switched off: the census, confirming before a timeout, and sitting out for slow syncs. So the test had probably passed by the luck of its one seed. The relapse has not been traced.

**Test.** `a_small_site_that_liars_have_taken_over_is_served_by_the_whole_committee` keeps its seed and its limit. It fails in another way if the network is never quick for five seconds on end, if a relapse passes 2 s, or if the last second is slow.
