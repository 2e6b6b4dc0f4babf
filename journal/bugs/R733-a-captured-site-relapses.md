# R733. With a small site in the hands of liars, latency rises again now and then

**Fixed,** as the last paragraphs say. **Found by** its test, once the simulator's genesis listed cosigners. That changed the order of the leaders.

**What happens.** Nine of thirty seats declare one small site, and relay nothing. The network recovers in about five seconds. The test wants every second from the 15th on to have a p99 under 450 ms, and some later seconds have more.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| The worst p99 of those seconds, in ms | 1,203 | 376 | 390 | 380 | 757 | 502 |

**What was tried.** Every figure is the same with the newest rules of pacing switched off: the census, confirming before a timeout, and sitting out for slow syncs. So the test had probably passed by the luck of its one seed. The relapse has not been traced.

**Since [leaders stay](../2700-a-leader-stays.md),** it shows only under rotation, and there with seed 4 alone of those six. With leaders that stay all six pass, and no second from the sixth on has a p99 over 390 ms in seeds 1 to 5.

**Test.** `a_captured_site_does_not_relapse_where_leaders_rotate` has that seed, and the same limits. There the network is never quick for five seconds on end, and one second has a p99 of 1,549 ms. It fails in another way if a late second passes 2 s. `a_small_site_that_liars_have_taken_over_is_served_by_the_whole_committee` keeps its own seed, and passes either way.

**Cause.** We listed each view's leader and relays. Every relapse was a view whose leader had itself declared the captured site. A site fails once a quarter of its stake says that it is short. From that moment no seat is left short any more, so the count stopped exactly at its threshold.
A leader knows the others' statuses and not its own, so each of those four seats counted three, and used the liars as relays.

**Fix.** A seat that has lately been left short joins as soon as its site is failing. With seeds 0 to 5 under rotation, no second from the 15th on now has a p99 over 450 ms. The test has lost its mark.
