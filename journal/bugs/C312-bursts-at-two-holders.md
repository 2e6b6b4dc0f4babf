# C312. A burst of rot at each of two holders was never salvaged

**Found** by a tester of the core. With nine rotten pages at each of two holders, in different places, both stayed at `copying`.

**Cause.** Two holders tie on every such page, and only the root says which choice is right. Eighteen ties are more than the search's 65,536 tries can settle.

**Fix, in part.** The search first makes one choice for each run of adjacent pages on which the nodes divide alike, so a burst counts as one place.
The saved hashes were considered as the judge, but a start whose root is wrong replaces them with those of the rotten pages.

**Still open.** More than about 16 separate places between two holders are not salvaged. That needs a start to keep the old hashes, and peers to say which of their pages fail them.

**Tests.** `two_holders_mend_each_others_long_bursts`, and `two_holders_mend_each_others_scattered_pages`, which is expected to fail.

**Cost.** A search that fails takes up to twice as long.
