# 2220. An answer to the roll call needs the cosigner

**This was built, and is not in the product,** because of [what a tester found](#why-it-was-left-out). Commit 6cdac20d has the code, the model and the tests. [Journal 2520](2520-no-first-answer-on-trust.md) has the design that is.

A thief of a home, or of a backup of any age, could answer a roll call with a whole key and take the seat ([N401](bugs/N401-a-stolen-home-answers-the-roll-call.md)).
A bank that has lost its cosigner has just what that thief has, and its operator key. So every fix must make that bank use the operator key.

## The options

| Design | Why not |
|---|---|
| The sitting voting key signs the next. The ledger already knows it | That takes the node's half too. A node that lost `keys/`, or was restored from before the last roll call, would need the offline key, against P45 |
| The cosigner's half of the sitting key signs the next | The ledger knows only the sum. A thief can split that into two parts of his own choosing, of which he knows one |
| The operator names the cosigner in a new request | A joiner, a standby's papers and every upgraded bank would need one more step. A bank that forgot it would be unprotected for good, or else absent |
| **Chosen:** the cosigner's own key signs, and the ledger binds each node key to one cosigner | See what is left, below |

Only the last was built. A node key is bound by the genesis, or else by its first cosigned answer, and nothing frees it while it is in use. The way back is a new node key, which the operator could already name.
So there is no new command, and joining, standbys, restores and a lost `keys/` work as they did.

An answer with the wrong cosigner is skipped, and not refused, since a refused answer would use up the member's only one. A node that would be skipped says so, and asks for no rekeying close, since its member has only one of those in an epoch.

A recovery frees no node key. That would have spared the lost members a step, but they hold over a third of the stake, and their backups are the likeliest to be in other hands.

`spec/handover/src/endorsing.rs` is the model. It shows why two node keys stay bound while one waits: the operator may go back to the old one.

## What is left

The first answer of a node key is taken on trust: a joiner's, a standby's, a new one, and every one after the move from version 2. A thief still has the node key, so he can displace the node's links, and make it absent or slow.

## The cost

An answer grows by 96 bytes and one Ed25519 check. A member's profile grows by up to 128 bytes. A transfer pays nothing. Replacing a cosigner takes the operator key.

## Why it was left out

A copied home was refused once its node key was bound, and founding, joining, restores, standbys, disasters and the upgrade all held. But a tester of the change found four faults in it.

- **N511.** A new node key answers only once its node has the whole history. So a bank with a new cosigner, old `keys/` and a gap missed every roll call, and showed no trouble. A rebuilt site could wait for days. A waiting key might be let answer once its member has missed a roll call, which must be held against P47.
- **N512.** The disaster's runbook led to steps that stop the node before the rotation, which halted the recovered quorum.
- **N513.** A founder's file of 02233261 left that founder unbound in silence, and a copy of its home took the seat.
- The simulator's `RogueKeys` did not endorse its answer, and so no longer tested the proof of possession.
