# 2080. The scrub's thread protects the open segment, and keeps each record's seams

## The problem

The open segment had no parity (K219). And a record that was lost everywhere took the proofs of up to 31 entries before it, or of more in an open segment (D207). Both had been left because a fix seemed to put a write before every vote.

## Parity of the open segment

| Option | Verdict |
|---|---|
| Write parity with each batch | A second write and sync before every vote |
| Close a segment after a few seconds | Tens of thousands of segments a day, each with four files and a place in memory |
| Follow the writer from the scrub's thread | Chosen, and the only one built. An entry is bare for about a second, and the writer is untouched |

The last stripe's parity is made again as the stripe grows. So its frames are checked first, or rot would be coded into the new parity within two seconds. Two files take turns, so that a power loss spoils at most one.
They are not named for their segment, since each table names it. So nothing has to delete them, and earlier releases ignore them.

## Seams

A gap begins where a record does. Of the gap, an earlier entry needs only the largest subtrees that continue from that leaf. Neighbouring records share the higher ones, so a record adds about log2 of its entries, and one if it has a single entry.

| Where to keep them | Verdict |
|---|---|
| In the index | The first choice, since a repair already keeps the index's nodes. But its bytes are pinned, an archived object's name has their digest, and an open segment has none |
| In `bridges` | That file is never pruned, and would grow by about a gigabyte a day at a hundred blocks a second |
| In a file beside the segment | Chosen. It goes when the segment is pruned, since the archive loses a segment whole |

The log lane picks them from the nodes that execution has already hashed, with a few steps for each record and none for each entry. For a segment of an earlier release, the scrub's thread hashes the entries once.
