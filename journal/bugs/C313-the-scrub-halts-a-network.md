# C313. The scrub halted a network over a page that nobody used

**Found** by a tester of the core. Within 90 seconds of rot in a dormant page, a lone validator settled nothing and served no receipt. The last release went on.

**Cause.** The ledger read the scrub's suspect as a payment would, and the damage closed it, whether or not a peer could help.

**Fix.** The ledger stays open. The node logs an error and asks up to three peers for the page, with the messages of a salvage. The store writes a version only if it has the saved hash. The next pass tries again.
To begin a repair only when a peer has a state was given up on paper: if the same page is rotten everywhere, each peer meets the damage as it serves the chunk, and all stop in turn.

**Tests.** `rot_in_a_page_that_nobody_needs_stops_no_node_even_if_none_can_mend_it` and `a_dormant_page_is_mended_from_a_peer_before_that_copy_rots_too`.

**Cost.** Up to 3 MiB from peers for each rotten chunk in each pass. Peers of the last release cannot help. A page that nobody can mend shows in the log, but not in `status`.
