# 3420. History counts only if it leads to the head

## The problem

Two testers found a dozen ways in which a file of another log became history: a stray segment, a swapped one, a forged backup, a false index, a foreign checkpoint. In the worst, four banks followed the runbook and lost a confirmed transfer.
All had one cause. What came from the disk, a backup or an archive was checked by checksums, which anybody can make, and by ranges. Only `verify` followed the roots, and it missed overlaps.

## The options

| Option | Why not, or what it costs |
|---|---|
| Hash everything at a start, and serve nothing until then | A year of the brief's load is 200 TB, or 29 days. In a rolling upgrade every node would lack old receipts at once |
| Link only the indexes and the bridges at a start | It opens every index, so a start grows with the log. It proves the indexes and not the bytes, and a manifest has no root. The bytes must be hashed anyway before a node vouches |
| **Verify each proof that draws on an unproved segment, and hash in the reading back** | Chosen. A start does no more than note the names, nothing false is served meanwhile, and the reading back already read every byte |

## The design

`log/hashing.rs` makes a segment's roots and its index from its bytes. The node, its repairs, `verify`, `backup`, `restore` and the search of the archive all use it.

`log/lineage.rs` keeps *anchors*, which are true roots. The head is one, and so is the tree before a peer's page, and the tree after the last entry below a gap once that has a proof. The segment below an anchor is hashed, and passes the anchor down or is set aside.
So the walk needs no special case for a gap, a waiver or a state sync.

A pruned segment is hashed only when it is downloaded anyway, for a leaver or for the wait for `whole`. Those passes go upwards and outlive restarts. So they prove each segment alone, by a consistency proof from its end to the head. A yes needs no trust in the nodes that it used. A no does not say who is at fault, and starts the walk from the head.

Nothing is deleted on a verdict. A foreign segment is renamed, a covered one waits until its cover is proved, and a foreign checkpoint's file stays until the true one replaces it. The head that judged them could itself be from a false backup.

## What it costs

A start reads every checkpoint, which is one small file for each epoch, and keeps 16 bytes for each segment until that is proved. The reading back hashes each segment from the page cache, just after it has read it.

These are three openings of a store each, in a test build, on a file system in memory and a busy machine. A cold disk adds one small read for each checkpoint. The hashing's rate was not measured, nor the start before the change.

| The folder has | A start takes |
|---|---|
| 365 checkpoints | 6 to 8 ms |
| 8,760 checkpoints | 91 to 110 ms |
| 30,000 pruned segments | 0.13 to 0.15 s |
| 300,000 pruned segments | 1.2 to 1.7 s |

A payment costs nothing more. What a run has logged or fetched is proved from the start, and its proofs are not verified.

## What failed

- A leaver's pass first waited for the walk from the head. The test of restarts showed that this could keep it from ever ending.
- The test that spoils every file found a hole that no report had: `verify --archive` passed an object that was edited between its entries, which the node then refused by its manifest. It now checks each object against the digest in its name.
- The repair took records for consecutive if their positions were. With a false record in a fetched segment, it would have listed the segment again for ever. It now goes by the tree.

## What is left

- The role `voting` does not wait for the hashing. Only the wait for `whole` and a leaver's release do, as for rot.
- A head that retired keys signed is believed until the node has copied the true state, or has stopped with "execution differs". A publisher could replace a volume meanwhile.
- A start does not check the signatures of old checkpoints, which no digest covers. `verify` does.
- `bridges` and `seams-*` are checked only when a proof uses them.
