# Q412. A read under a dump lost a message of the inbox

**Found by** a tester of the gateway.

**How it showed.** A dump was loaded just before a scan, and the other site filled the store again before this one looked at its horizon.

**Cause.** The fix of G315 read the horizon before and after a scan, and the page's search only before.

**Fix.** Each scan reads the ends of its feeds in the same statement, and so at the same moment. The second reading is gone.

**Test.** `a_search_under_which_the_store_goes_back_does_not_say_that_there_is_nothing` now covers the page too. Only the tester's script, with a relay, sets the timing of the refill.

**Cost.** One round trip fewer.
