# A state is salvaged from unproved parts

## The problem

A node that met one bad page gave up its whole state, durably, and then served none of it. When that befell every validator, each waited for the others for good (bugs C202, D201 and D202). Every page and every entry still had a sound copy.

## Options

Only the last was built. The others were given up on paper.

| Option | Why not |
|---|---|
| Go on serving proved chunks during a repair | It was our first guess, since it needs no new message. But a start hashes the pages that changed lately. If one of those is rotten, the node's tree has the wrong root, and it can prove no page, nor tell which is wrong. A lost commit record has the same result |
| Log each changed page's hash with its commit | The tree would survive. It adds about 80 bytes to the 16 of a transfer's effects, on the path of every vote, changes the log's format, and does nothing for a lost record |
| Execute the log again from genesis | A node need not have the opening balances, and it takes as long as the network is old |
| Stop the node on `EIO` in the state | It helps D201 alone, and a sector that stays bad would stop every start |
| Exchange unproved pages and effects, and check only the result | Chosen |

## The design

Each node has one thing that it can trust: the state root at the end of its own log. It rebuilds that very state, and never moves its log. So no rule of voting or trust changes, and a liar can only waste an attempt.
It is enough that the node with the longest log succeeds. A peer's older page becomes the right one when the effects since are applied, and the other nodes can then sync as they always could.

Three rules keep what is sound:

- The file keeps its watermarks until the first proved chunk is written. A start that fails writes nothing to them.
- A page that cannot be read is never written back. Write-back used to read a stretch of pages, change a few words, and write all of it, with the filler that stands for a bad sector.
- A scrub reads 1 MiB of pages each second. A mismatch with the saved hash is only a suspicion, so the scrub takes no lock. The ledger then gives the page from its cache, or meets the damage itself.
  To begin a repair at once would have thrown away the cache, which at a lone validator is the only sound copy.

Salvage needs two new messages, so the wire version is 8. A peer of version 7 is not asked, and counts as silent.

## What went wrong on the way

- A salvaged state at first began a replay to the newest known commit, as a synced one does. After a power cut of all four under load, every signing record knew a commit that no log had, and all four waited for its entries. The node now goes on from its own commit, and executes its blocks.
- The scrub at first cost a lone validator its state, when a page of zeros rotted. Such a page is never cached. The ledger now answers for it from its tree.

## Costs and limits

Nothing is added to a vote. The scrub reads and hashes at most 1 MiB a second, and drops the pages from the system's cache once a pass. A deferred word costs one more comparison of a byte.

An attempt reads the whole state, and may take a round trip for each MiB. We ran it only on states of up to 64 MB. Where the sound version of a page is not the most widely held, it is found by search, which ends after 65,536 tries.
A node with no state still answers no client until it has one.
