# 238. Q9: lost checkpoints could not be waived

**How it showed.** In an attack on the fix for B2. All disks are replaced without waiting, and the old checkpoints go with the entries. The
governors waive the gap as the documents say, and every validator stays `rebuilding` for ever with no gap to show. No leaver is released, no
disk can be spared, and no node key can be changed.

**Cause.** A whole node needed every checkpoint back to genesis, whatever was waived.

**Fix.** A waived range that begins at position 1 waives its checkpoints too. A node still fetches those that peers have: it asks for
shorter pages in turn, since a peer that lacks the first of a page sends none, and it keeps the oldest although no parent is there to check
its signatures by. Its digest is checked as ever.

**Test.** `checkpoints_that_nobody_holds_are_waived_with_their_entries`.

**Cost.** Within such a range a Byzantine peer can leave a node with a true checkpoint whose signatures are false. Whoever is served it
refuses it, and asks another. [Journal 313](313-a-liar-that-answers-first.md) narrows that. [Journal 388](388-a-checkpoint-waived-alone.md) lets a checkpoint be waived without the entries before it.
