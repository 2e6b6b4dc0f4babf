# A201. The wait for `spare` ended, and stopping the node halted the log

**Found by** a tester of the promises, and as R205 by a tester of the operator's tools.

**How it showed.** Validator 1 had no link to 2 and 3, or its cosigner had died 3 s before. Node 0 said that a quorum voted without it.

**Cause.** A node added up the votes that it had seen in 8 s. That says nothing of links among the others, nor of what has happened since.

**Fix.** Validators tell their peers whom they cannot reach. A node is spare only if a quorum of the others all reach one another, answer, and say that they can vote. The wait counts only votes since it began. See [1782](../1782-what-spare-must-know.md).

**Test.** `a_node_is_not_spare_while_it_alone_links_the_others`, `the_wait_for_spare_counts_no_vote_from_before_it_began`.

**Cost.** Wire version 8. One small message to each peer when a link changes, and a look at each seat in each round of pings. The wait takes a second or more.
