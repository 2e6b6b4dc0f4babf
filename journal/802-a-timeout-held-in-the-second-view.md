# 802. Y12: attackers that are heard but sign nothing prolong a restart (narrowed, and open)

**How it showed.** [743](743-two-restarts-and-deaf-attackers.md) has two cases: over 19.1 s after two restarts in a row, and over 15.4 s after one restart in a roll call, which had not been traced.

**Cause.** Both are the same *hold*. A validator that has started [keeps its timeout back](../docs/internals/protocol.md#recovery) while a seat that is heard has not timed out, for up to two seconds more than the longest turn. The one restart went like this:

| Seconds | What it waited for |
|---|---|
| 6 | The attacker's report |
| 2 | The attacker's timeout, in the second view that it sat out |
| 1.3 | The attacker's turn. Then the epoch closed |
| 0.3 | Reports in the new epoch. It had answered the roll call before its restart, so an earlier life could have used that key |
| 5.2 | The attacker's timeout again, in the new epoch's first view |

**Fix, in part.** In the second view that it sits out, it now times out as soon as its timeout is all that a TC lacks. Its earlier life can have held no QC of that view, and whatever ended the first has brought any QC that it helped to commit.
`spec/handover/src/hold.rs` is the model. Two restarts now cost 14.2 s, and one costs 6.3 to 13.1 s, by its moment in the roll call.

**What was built and not kept.**

| Attempt | Result |
|---|---|
| In the first view too, remind the seats as soon as its timeout is needed, and give up two seconds later | 10.7 s with the fix above, and **a fork**. An honest validator that hears no honest timeout still answers pings, and can complete a commit with the forgotten vote until its own timer runs out. It looks just like these attackers. `nor_if_the_second_voter_hears_no_honest_timeout` had two entries at one position. `hold/HoldEndsWhenNeeded` is the model of it |
| Do not ask again in a new epoch, if it had caught up in the last | 13.9 s, and 10.6 s with the attempt above. It would also rest the new epoch's safety on the reports of a committee whose keys may be retired |

**What remains.** The hold in the first view, after the six seconds. A validator cannot tell those attackers from that honest one, so it must outwait the turn.

**Tests.** `old_keys_disk::a_needed_timeout_is_not_held_in_the_second_view`. The two tests of 743 are still expected to fail. The moment that the second had drawn now costs only 6.7 s, so it tries the ten moments from there on.

**Cost.** None was found. A timeout that is not needed is held as before.
