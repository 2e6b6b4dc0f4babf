# G1101. A restore between two reads of one call could hide events (fixed)

**Found by** two testers of the gateway, by reading. The first found the search, and [the second](../3280-checking-the-gateways-promises.md) the other two.

**How it showed.** PostgreSQL was restored, or failed over, while a call was reading it. The call then joined rows of two copies, each of which was sound by itself.

| The call read | And then | So it |
|---|---|---|
| The root of the tree of references, after a posting had moved down | A lower node, in a copy where it had not | Missed a transfer |
| The events, after some had been pruned | The mark of pruning, in a copy that had none | Skipped the pruned events, and moved its cursor past them |
| The events beyond a waived gap | The gaps, in a copy from before that one | Passed the gap with no 400 |

The window is a round trip, unless the gateway is frozen in it.

**Cause.** Each pair was read in an order that is right for a store that only moves on.

**Fix.** Rows that must agree are read in one statement, beside the positions of the feeds. A search now takes one statement, where it took seven. The gaps are believed only from a store that has come as far as the gateway has seen it come.

**Tests.** Both in `gateway::two_reads`, and `pruning_changes_no_answer_around_a_gap`. They swap two copies every few milliseconds.
