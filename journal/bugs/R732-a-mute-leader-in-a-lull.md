# R732. A leader that only answers pings, in a lull, costs one hop too many

**Open. Found by** its test, once the simulator's genesis listed cosigners. That changed the order of the leaders.

**What happens.** Among 34 seats at rest, the leader sends nothing but pongs. The next payment takes 568 ms, where a small committee's limit is the timeout and sixteen hops, or 560 ms. Under the next leader in that order it takes 559 ms, so the test had passed by a millisecond at best.

**What was tried.** The figure is the same with each of the newest rules of pacing switched off: the census, confirming before a timeout, and sitting out for slow syncs. So the fault is probably as old as resting. The extra hop has not been traced.

**Test.** `a_leader_that_only_answers_pings_in_a_lull_costs_no_more_than_in_a_small_committee` keeps the limit. It fails in another way if the payment is a whole hop later than that.

It shows with [leaders that stay](../2700-a-leader-stays.md) too.
