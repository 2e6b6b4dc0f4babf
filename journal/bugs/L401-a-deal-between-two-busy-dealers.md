# L401. A deal never settled while each of its parties kept dealing with another

**Found by** the author of the fix for V312, while trying to prove that the resolver starves nothing.

**How it showed.** In a unit test, A kept dealing with C, and B with D. A funded deal between A and B never had a turn.

**Cause.** A deal took part only once all of its parties were near the front of the line, and A and B were never there together.

**Fix.** A deal is in the line of the sender of its first leg, and in no other ([2060](../2060-one-line-for-each-payment.md)).

**Tests.** `a_deal_settles_while_each_of_its_parties_keeps_dealing_with_another`, and its like in Python and Java.

**Cost.** None beyond V312's.
