# C702. A node called history missing that it held

**Found by** two testers, as [leads](../1803-what-testers-tried.md). One saw a whole node say so twice, soon after a repair. The other had lost the file of bridges.

**How it showed.** `HISTORY_MISSING` for an early entry that was never damaged. Callers take that answer from every node to mean that the entry is lost, so a passing fault could free a key or drop events.

**Cause.** The store gave one answer, `None`, for every read that failed. But an entry's proof needs its neighbours, the indexes of later segments and the bridges over later gaps. A repair also takes a segment off the catalog while it scans it. A search for a receipt passed over a damaged index, or an archive that failed, as if the request were not there.

**Fix.** The store says which position it could not prove, or whether its search was thorough. The replica answers `HISTORY_MISSING` only if that position is in a gap that it has reported or is waived, or if a thorough search found nothing and it has some gap. Anything else is `NOT_YET`, with a message of its own. A new code would have meant nothing to released clients.
A node that starts with a gap is also not whole until it has checked its bridges. It used to say so for up to a second.

**What is left.** A thorough search at a node that has left entries to public archives still says `HISTORY_MISSING` if those give nothing, since it cannot tell where the request lies. That is true of the node, and no client acts on it without a proved waiver.

**Tests.** `false_gaps` has one for each lead, on a real node. `history_is_called_missing_only_in_a_gap_or_under_a_waiver` has the rule.
