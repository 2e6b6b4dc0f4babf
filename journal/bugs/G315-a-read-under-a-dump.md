# G315. A search under which a dump was loaded missed a final payment

**Found by** a tester of the gateway's fixes.

**How it showed.** In ten loads, two searches gave 200 and no events, and five lists had a hold that had been accepted.

**Cause.** The store went back between the wait for the latest events and the read.

**Fix.** The gateway remembers how far the store has had each feed, and a read gets 503 if the store has less before or after it.

**Test.** `a_search_under_which_the_store_goes_back_does_not_say_that_there_is_nothing`.
