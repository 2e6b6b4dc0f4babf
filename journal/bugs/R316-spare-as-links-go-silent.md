# R316. `spare` exited 0 for a needed node just after links had gone silent

**Found by** a tester of the operator's tools and their fixes.

**How it showed.** One validator's links to two others stalled half a second before the wait began. The wait ended within two seconds, and stopping the node halted the log.

**Cause.** Validators take two seconds to notice a silent link.

**Fix.** The wait lasts until that news has had time to come. A link can always fail just after it. A validator of wire version 7 says nothing of its links, so a cut between two such stays unseen: to refuse then would stop every upgrade from that version at its second bank.

**Test.** `the_wait_for_spare_outlasts_the_news_of_links_that_went_silent_just_before`.

**Cost.** The wait takes five seconds at least.
