# 1071. A cosigner for every validator, in place of the start's waits

**Problem.** A validator that was restored with its keys, or resumed from a snapshot of its memory, could help Byzantine validators
fork the log (N1). A stolen old home could help to forge a history (T1). Both have one cause: a copy of one machine can sign.

Some thirty journal entries, from [139](139-c4-a-restored-machine.md) on, narrowed N1 with waits, silences, a note in `/dev/shm`, views that
were sat out, and timeouts that were held back. None closed it, and together they caused six more bugs: T9, O3, O10, O11, Y10 and Y12.
In a bare quorum a restart cost six seconds, and a restore stopped the log for good. We knew the mechanism was wrong when its tests
needed a simulated `/dev/shm`.

## What no protocol can do

Take four validators of equal stake: A, B, C and V.

1. **Some state must outlive the snapshot.** V resumed from memory has the same state, and gets the same messages, as a V that never
   stopped. With C down, the second must vote, or the log stops. So the first votes too. Peers cannot keep that state for it, since V, A
   and B must be able to go on alone, and A may lie. It must be on a machine that V trusts and that did not go back with it.
2. **Whole keys that are kept on purpose can mislead one who missed the close.** In one world C is down, and A and B go on with the epoch,
   so V must commit with them. In another, A, B and C closed the epoch without V, and A and B kept all their keys and act as in the first.
   V sees the same in both, for ever. Only a third party on every commit could tell it which, and then a quorum would no longer be enough to
   commit. A bank owns both of its machines, so no split of its key helps against the bank itself. That is what remains of T1, and why
   the hearing stays.

## Options

| Option | Why not |
|---|---|
| More or longer waits | Argument 1. Each one also stalls an honest restart |
| Trust the record, and tell operators to delete `keys/` after a restore | A runbook is no guard, and a memory snapshot has no such step |
| Ask a quorum of the others, with no fallback | It halts a bare quorum and a power cut of all, and misses memory snapshots |
| Keys only in memory | The same |
| The safety rules in a remote signer | That machine is then the one to roll back |
| Two cosigners of three | Two clones can tie, and consensus is the redundancy already |
| A cosigner, and no hearing | In a trial, 29 scenarios with forgers who hold whole keys failed, 24 by a fork |
| **A cosigner, and keep the hearing** | Chosen |

[The protocol](../docs/internals/protocol.md#the-cosigner) has the rules, and [1070](1070-modelling-the-cosigner.md) the models, which corrected nine of them before any code ran.

## Choices inside the design

- **The client is part of the pure replica,** and not of the log's thread. So the simulator runs it, and a cosigner that is down blocks no write.
- **The two writes overlap, in lock step.** We first meant to give each pledge its own stamp, and let each disk batch as it liked. That
  forks: a clone that loses a stamp can write two more to its own disk, and then wins the next start with a record that lacks the winner's
  vote. So a batch begins only when the one before is on both disks.
- **We do not merge the two records.** Taking the highest vote, proposal and timeout of each would need no stamps. But a loser's unreleased vote
  can be the higher and on a rival branch, and its timeout can report a lower QC than the winner voted on. Each needed a rule of its own.
- **A record belongs to a key.** The first draft had the cosigner refuse earlier epochs "unless the request erases their halves", with a special request
  for an operator's digest. Keeping, for each half, the last epoch in which it signed needs no such request: a key that the record does not
  cover simply counts as lost, and a lost key already has its way back.
- **The request does not wait for the log's sync,** although the draft said so. A record that is ahead of the log is what an old data disk
  gives anyway. It does wait for a changed keyring, or a power cut could leave every cosigner in an epoch whose checkpoint no node has.
- **The keyring is not sealed.** That only served the plan to drop the hearing.
- **The cosigner does not keep the checkpoint.** If the only validator that has assembled one is restored just then, in a bare quorum, and
  its share had reached nobody, the close stalls. That validator has lost what it signed for, which counts against the third as it did before.

## What went wrong on the way

- **A timer crept back in.** At first a node stopped signing when its cosigner had owed an answer for two seconds. With disks that take ten seconds it
  then declined every turn, and nothing committed for an hour. A slow cosigner is now waited for like a slow disk. Only silence, pings included, or
  1,024 waiting signatures make a node stop.
- **A challenge that came before the cosigner's answer was dropped.** A node must not report from a record that may be old, and its peers asked
  again only after 300 ms. That looked harmless. But a network's first receipts were that much later, and a pause of one validator a second
  afterwards held transfers for 3.3 s in place of 0.65. Over ten simulated closes the longest wait was 502 ms on average, against 481 with no cosigner. With the challenge
  kept and answered later, it is 490.
- **A report of a rival history could be called false.** With new random streams, a scenario of disaster recovery found the forged history's QC the
  higher one, and the plan told the operator to leave that report out. Had the true history's been the higher, it would have blamed the true report. A rival is now looked for first.

## What it replaced

`startup.rs` went from 607 lines to about 280. Rule 6, the note, the uptime clock, reminders, the models `wait` and `hold`, and 30 planted bugs went with it, and
27 planted bugs came. A close that carries a key over no longer makes its holder challenge the committee again.

Every script of a restore is kept in `copies.rs`, with the same faults. Those that guard a receipt now run three times: with the node
gone back, with the cosigner gone back, and with both. The last must fork the log, which shows that the script still has teeth.
