# L1001. On noisy hosts the leader changed too often

**Fixed. Found by** its test, in the first whole run of the simulator's scenarios after complaints had landed.

**What happened.** 24 seats share twelve hosts that differ in speed and withhold up to 44% of their processors' time. In 30 s there were six views, where the test allows four.

**Cause.** A node complained the moment that it found a fault, and a complaint stands for 250 ms. So a hiccup that was too short for anyone to object still seconded the slowest node, whose own fault lasted.

**Fix.** A node complains only of a fault that has lasted ([3221](../3221-hiccups-and-swamped-nodes.md)).

**Test.** `on_noisy_hosts_the_network_finds_a_good_leader_and_stays_with_it`, with its seed and limits unchanged.
