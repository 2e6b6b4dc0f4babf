# R1054. A plan could aim every relay's copies at one seat

**Fixed. Found by** a tester of ordering, in reading.

**What happened.** A lying leader could name one seat as the relay of every other site. Each honest relay then sent it nine copies of each shard, out of its own budget at that seat.

**Fix.** A relay sends one copy to each seat that is named.

**Test.** `a_plan_that_names_one_seat_for_every_site_gets_it_one_copy`.
