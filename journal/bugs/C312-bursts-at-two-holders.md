# C312. A burst of rot at each of two holders was never salvaged

**Found** by a tester of the core. With nine rotten pages at each of two holders, in different places, both stayed at `copying`.

**Cause.** Two holders tie on every such page, and only the root says which choice is right. Eighteen ties are more than the search's 65,536 tries can settle.

**First fix.** The search makes one choice for each run of adjacent pages on which the nodes divide alike, so a burst counts as one place. More than about 16 separate places still failed.

**Fix.** The node's saved hashes now say which version to try first. Three steps used to replace them with the hashes of the rotten pages: a start's redo, its fallback to hashing every page, and the beginning of a state sync.
A start now saves hashes only once they give the root, and a sync only with its first proved chunk. The saved hashes may be lost too, so the search by majority follows if the first fails.

The simulator's storm of rot then showed that this is too little (seed 29). For a page that has rotted and has effects to redo, the saved hash says only that the node's own version is wrong, and not which peer's is right. So each offer now names the pages that fail the peer's own saved hashes.

**What no search can do.** If a page and its saved hash are both rotten, only the root tells two versions apart, and *n* such places take 2^*n* tries. About 16 of those remain the limit, at the node that has fewest.

**Tests.** `salvage::two_holders_mend_each_others_rot_in_a_hundred_places_however_often_they_have_restarted`, and the tests of `versions`.
`two_holders_mend_each_others_scattered_pages` gave the search nothing but the root, so only a million tries could have passed it. It now also gives the saved hashes, with the same pages rotten. Its old input still fails, and is marked as [N433](N433-scattered-rot-without-saved-hashes.md).

**Cost.** A search that fails takes up to four seconds. A start whose saved hashes are damaged reads the state twice.
