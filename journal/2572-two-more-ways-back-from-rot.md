# 2572. Two more ways back from rot, and where that ends

## The guarantee

An entry survives if one holder's copy is within its parity. Beyond that, a node serves nothing false and discards nothing. Two open bugs broke the last clause: a sync dropped blocks ([N432](bugs/N432-a-commit-left-only-as-blocks.md)), and a repair dropped damaged records of fetched entries ([C621](bugs/C621-rot-in-fetched-entries.md)). Each got one attempt, with no new kind of guess, and both worked. The salvage of the state is unchanged.

## Blocks without a commit

A sync now saves the blocks that it passes as remains, in the form that a repair already used. That is one small file and two syncs for each state sync. The entries need the state before the blocks, and there were three ways to it.

| Option | Verdict |
|---|---|
| Undo the later effects | Effects have only new values. A word that the lost block was the first to change has its old value nowhere but in genesis, and that is just N432's case |
| Guess that each request was `Done`, and let the log tree judge | Quick, and right for most blocks. But it is another guess, and fails on any refusal, hold or close |
| **Replay from genesis** | Chosen. It is slow, and right whenever the log before the gap is whole |

Homes already keep `founded-from/`. The replay runs on the scrub's thread, over scratch files, and only once a turn of asking peers has brought nothing. It stops when the gap's start moves or the gap is waived.

The blocks come from any remains, so a case that nobody had reported is covered too: every holder loses the commit, and one has the block.

**Who judges.** A kept block may have been abandoned, and its successors' certificates may be missing. We considered believing the commit certificates inside the kept blocks, and did not, so that only one thing ever admits an entry: the log tree at the gap's end.
But the blocks may end before the gap does, if the network went on before the sync. A fill works upwards from the gap's start, and would never fetch the rest. So the store reports where each executed block ends, the fill takes turns at those cuts as it does at a waiver's end, and the gap shrinks to what can be judged.

## Fetched entries

Nodes group fetched entries differently, so their records differ. But without the headers all are stretches of one stream of bytes.

Our first design searched each damaged copy for entries' positions, as anchors. That is a guess, and rot can hit the anchor. It is also not needed. Every holder fetches whatever any other still serves, so all their gaps come to begin at the same position. Each knows where its copy began, and has the entries from there to the gap again, so it cuts off exactly their length.
The copies then go to the existing `splicing::combinations`. The holder whose gap ends first succeeds first, and the others fetch from it.

No message is new. `FetchRemains` with the time zero, which no block has, asks for such a copy, and a node of 486dc0ef has none to give.

## What stays lost

These belong to [K501](bugs/K501-rot-beyond-parity-at-every-holder.md), and we mean to build no more for them.

- The same byte at every holder, or more than six disputed stretches that no majority settles.
- A damaged block at one holder and a damaged fill record at the other. Replayed entries lie in commits, which are not combined.
- A run of fetched entries whose later records have lost their headers at the holder that judges it, or that is longer than one message.
- Blocks after an earlier gap, waived or not, since the replay cannot cross it.

The replay has been run only on short logs. While it builds the genesis state, which takes minutes for many millions of accounts, the scrub waits.
