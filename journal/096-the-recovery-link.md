# 096. A checkpoint that only its digest can vouch for

**Problem.** A recovery checkpoint has no committee's signatures, so it is an exception to promise 3. Nobody may follow the chain across it
unless given its digest. Yet whoever has the digest, or a later one, must be able to go back across it: to fill in history, verify a disk and audit.

| Option | Against |
|---|---|
| Light clients accept the operators' signatures | Operator keys last for years. Stealing two thirds of them would be a long-range attack that no erasure prevents |
| An ordinary checkpoint with no signatures | A digest does not cover signatures. A Byzantine server could strip those of any checkpoint, and a node that was filling in history would keep the stripped copy, and strand its clients |
| A new field in `Checkpoint` | It changes every digest, three SDKs, the wire and the disk, for one bit |
| **`previous` is a second hash of the parent's digest** | Going back, the parent's digest cannot be read off, only tested |

The last changes no format. It also fails safe: code that knows nothing of it sees a checkpoint that does not follow its parent, and refuses it,
whoever signed. The SDKs have a line for it only to give a better message. That message leaves the digest out, since anyone can make such a checkpoint.

The parent of a recovery checkpoint may be unsigned too, after a disaster in mid-handover. Stripping that one gains nothing, since a client that
reaches it can go no further.

**The entries.** A `DisasterRecovery` entry is followed by an ordinary `Close`. So all that looks for the end of an epoch is unchanged, and a node that
lags replays a recovery like any other block. No request can make that entry, so it reaches a log only under a trusted root.

**The approvals stay off the log.** In the entry, they would make the digest depend on which operators had signed, so that one plan had many
digests, and none until the signing was over. They are checked where they matter: a survivor's command writes the recovered log only with them. The cost is
that an auditor must ask the members who approved.

**Found on the way.** A node starts from the latest checkpoint on its own disks. So restoring a backup from after a recovery would have carried a
node across it with no digest. A start now reads the chain from the trust anchor, and stops if a link is unsigned. A backup with a hole in its chain
was still believed, until [106](106-attacking-disaster-recovery.md).

**The replica** changed in four places, none of them in ordering: replay, the backfill of checkpoints, that check at start, and not taking a peer that
stands just before a recovery for a rival.
