# N441. Leaders that had just frozen were chosen to collect votes

**Found by** `three_leaders_that_freeze_together_cost_the_same_silence_and_a_hop_or_two_each`, probably because a change to genesis drew other leaders.

**How it showed.** Its worst median was 698 ms, against a limit of 650. Both of one site's collectors were leaders whose views had just failed, so that site got each certificate one hop late.

**Cause.** A leader is given up after two round trips of silence, but a collector only after two seconds more.

**Fix.** A leader of one of the last four views does not collect while it has been silent for that shorter time. The run now has 645 ms, and three others went from 535, 604 and 599 to 520, 603 and 599.
One site also gave the second leader up 35 ms later than the others in that run. That was not traced.

**Cost.** One more look-up of a peer for each collector that is drawn.
