# N401. A stolen home can answer the roll call with a key of its own (open)

**Found by** the engineer who fixed K207, in listing what else a home signs alone.

**Cause.** An answer is signed by the node key, and only a member's first answer counts. No verifier can tell a split voting key from a whole one.
So a thief whose answer comes first has the seat from the next close, and needs no cosigner. The backup may be of any age, as long as the node key is the same.

**Test.** `a_stolen_home_cannot_seat_a_key_that_needs_no_cosigner`, which is expected to fail.

**Why it is open.** A bank that has lost its cosigner has exactly what the thief has, and its operator key. [A fix that asks for that key](../2220-answers-need-the-cosigner.md) was built, and a tester broke it: a bank that had lost its site could no longer vote until it had the whole history.
That is an ordinary fault, and this bug takes a theft, so the fix was left out.
[A second attempt](../2431-a-second-attempt-at-n401.md) mended that. It was left out because a test of the simulator that rests on one seed fails with it.
