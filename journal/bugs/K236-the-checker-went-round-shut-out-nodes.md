# K236. The outside check's client kept returning to nodes that were shut out

**Found by** the check of the promises: three requests took 31 s in `absentees`. A tester of the core reached 23.9 s in twelve runs, and traced that one. The 31 s have not been seen again.

**Cause.** Two removed members' nodes each held the request for 5 s and said `NO_QUORUM`, as they should. The founders then said `WRONG_KEY`, since the script had replaced the key.
After each decline the client moved on by one node, and so came round to the two again. Those four calls and their pauses were 22 of the 23.9 s, and no connected node took over 1.1 s. That a third round made the 31 s is inferred.

**Fix.** A client that is declined signs again for the same node. The limit of 30 s, and the moment from which it counts, are unchanged. To restart the clock with each new key would have been less strict.

**Test.** Only `absentees` itself, which never showed the wait every time. In one run of seed 6311 with the fix, the longest wait was 12.2 s, which is one pass over those nodes.
