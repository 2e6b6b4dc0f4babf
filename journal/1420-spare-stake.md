# 1420. One absent newcomer need not hold up fifty, but only the governors can say so

**Problem.** One newcomer that misses a roll call holds up every leave, and most joins, for an epoch. With 50 joining a day, that is every day. We wanted to hold back only as much as the missing stake requires,
and to keep the guarantee: members that are under a third of the sitting stake, and of the stake that was asked for, stay under a third whoever is absent.

**Our first guess was wrong.** It was to hold back leaves that add up to the missing stake. But the ledger does not know who is Byzantine. Take a thousand seats of about 1, with 50 leaving and 50 joining, and one joiner kept out.
Whichever changes a rule makes, let the Byzantine members be the joiners that it seats and the leavers that it holds back, and enough others to have a hair under a third of what was asked for.
Holding a leaver back then only adds to their stake, holding a joiner back only takes from the honest stake, and the absentee's 1 takes them past a third. So with uneven stakes, **a rule that seats no absentee and knows no margin can make no change.**
The old rule was the best of its kind.

| Option | Safety | Progress | Verdict |
|---|---|---|---|
| Hold back leaves that match the missing stake | Lost, as above | Lost | |
| Give the absentee a seat with a key that nobody has, or count its stake in the thresholds | Exact | Attackers who keep it out and then abstain halt the network for good, since a new key needs a quorum | No |
| Seat it with a key that it gave earlier | Exact | Exact | It breaks the promise that a seat goes only to a joiner that answered. A newcomer that is still copying has given no key, and that is the usual absentee |
| Hold back a random fifth of the leaves | Almost sure | The same | The ledger has no randomness that a leader cannot grind |
| A fixed allowance of a hundredth | 33% in place of a third, for every network | The same | It would weaken what running networks were promised. The models already list it as a flaw |
| **The governors declare the allowance** | Exact for the margin that they declare | The same | Chosen |

The governors already judge who might fail together whenever they set a ceiling. `SetSpareStake` lets them say how much they have to spare. It is one comparison in the ledger, and with 0 the rule is the old one, so old history keeps its roots.

**It does not add up over closes,** because an absentee's request stays, and counts again at each. It is an amount and not a share, like a ceiling, or Byzantine members could raise it by asking for stake.

**The models** (`seating` and `gains`, with spare stake) hold in 98,483 and 777,663 states. They fail if each absentee is set against the allowance alone, and if the allowance covers the unknown successor of a newcomer that is removed in its roll call.
The ledger had stood in for that successor with a stake of 1, which any allowance would have covered. Both weakenings passed in `gains` at first: one honest join already covered all that its Byzantine members could ask for. They now ask for more when there is stake to spare.

The models keep the spare stake constant, and so missed that [a rise during a roll call was unsafe](1440-a-thief-tries-the-banking-rules.md). The ledger's random games cover changes of it.

**The miss.** A network that declares nothing still waits for every absentee, and one with more missing than it can spare waits for all, and not for a part.
