# R1051. A censor hid behind one saturated seat

**Fixed. Found by** a tester of ordering, in reading.

**What happened.** No wait counts against a leader while a blocking set says that it is saturated. Liars need only one slow honest seat for that, and a leader can keep it busy with requests that get no entries.
A node then had only its share of the blocks to go by, and measured that in entries. A leader that made none owed it nothing. Among seven seats a transfer waited 4.45 s, until its overdue list had been ignored for a second.

**Fix.** Skipped requests count in the whole of which a member is owed its share. And while others' saturation excuses the leader, it must still begin on a node's requests within a second.

**Tests.** `a_censor_that_places_nothing_cannot_hide_behind_a_saturated_seat`. No liar fills its own blocks with such requests, so their count has only a unit test.
