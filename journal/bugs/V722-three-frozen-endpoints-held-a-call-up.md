# V722. Three frozen endpoints held a call up for 15 s in Python and Java

**Found by** a tester of the clients' vouching. Three small validators of five were frozen, and came first in a profile of four. Over half of the new processes took 17 s to pay, and one read of a client in use took 15 s.

**Cause.** A call waited for at most three endpoints at once, and [chose the third at random](../219-past-silent-endpoints.md). If all three were frozen, it asked nobody else until the first attempt had timed out.
That was enough while half of a profile had to be up. One endpoint of four may now be all that is.

**Fix.** A call waits for up to six, as in Rust. It still adds one for each second of silence, so only a call that has had no answer for 3 s sends more than before.

**Test.** `test_the_first_call_reaches_the_one_live_endpoint_of_four` in Python. Java's `aReadGetsPastThreeSilentEndpoints` allowed four calls, and now allows one.
