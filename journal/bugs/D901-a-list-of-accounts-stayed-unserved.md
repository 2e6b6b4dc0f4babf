# D901. A list of accounts that was made from a rotten page was never served again

**Found** by the index's author, from reading, and shown by a tester on a real node. After the page was mended, the owner's list still got `NOT_YET`.

**Cause.** The index reads owners from the state's file, with no check. A flipped bit put an account on another client's list, in a run with sound checksums. The owner's list then lacked an item, which looks just like an index that is behind.

**Fix.** If a list lacks an item, the node asks its ledger for the first account that the runs do not cover. If there is none, the runs are not behind, so they are made again.
Holding each page against its saved hash was the other choice. A page and its hash are not read at one moment, so that could have starved the filling of holes under load.

**Test.** `a_list_of_accounts_that_was_made_from_a_rotten_page_is_made_again`.
