# 690. S40: a gain did not wait for the successor of an awaited member that was removed

It was found by attacking the fixes of [S22](533-a-minority-that-returns-first.md), [S24](571-a-removal-without-its-successor.md) and [S25](572-a-newcomer-that-makes-way.md).

**How it showed.** A disaster unseated three honest members and two attackers. Successors of the three asked for their stake, and the governors removed the three, which is how a lost member's node key is shut out.
The successors were kept out, the two returned, and the attackers had 30 of 70. Likewise they got 45 of 120 when the governors removed a newcomer that had withdrawn for a successor, as the runbook tells them to,
or a sitting member whose rise a ceiling had counted on. The runbook said that a removal waits for absent newcomers, and asked for a check of the bound only before a cancellation.

**Cause.** S24 made the removed seat wait for its successor. But stake of the removed member's that was only awaited stopped being so, and the removal also ended a withdrawal.

**Fix.** `Remove` withdraws awaited stake, as the member's own leave would, and ends no withdrawal. Only `CancelJoin` says to go on without it, and so that is now accepted for a removed member until the withdrawal ends.
A newcomer that is removed during its roll call counts as unanswered at that close, which its successor may have missed.

**Tests.** In `ledger/tests/rules`, `a_return_waits_for_the_successors_of_lost_members_that_were_removed`, `a_gain_waits_for_the_successor_of_a_newcomer_that_was_removed` and
`a_gain_waits_for_the_successor_of_a_removed_member_whose_rise_it_counted_on`. They show the seats, and not a fork. The model `gains.rs` has removals of members without a seat, between roll calls, and this flaw. Both checkers follow the rule.

[The search](573-a-search-of-the-seating-rules.md) was run once with such removals, for 2,400 histories that both checkers read, and once more with recoveries that seat newcomers. The bound held. The simulator's checker had forgotten
a frozen cut when a later rise was cancelled, and no longer does.

**Cost.** Availability: an attacker that is removed, and not cancelled, can cost a second motion, or put off the leaves by one close. Formats: no layout changes, but the state after such a removal does.
