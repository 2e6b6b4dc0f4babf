# 026. A second vote to commit, where it pays

**Problem.** A transfer waits two rounds, and the second is as slow as the first, because the QC rides on a later block with
a payload of its own. With 150 validators in one site a round took 45 to 50 ms, of which a bare exchange of signatures should
need a quarter.

**The idea** is PBFT's own: send the QC alone, and have voters sign the block's statement. We call that a confirmation. It
is an ordinary ballot whose `commits` names its own block, so no format changed. It was attacked before it was built.
`spec/ordering.py` holds with it, and forks under each of five weakenings. The attack added one condition: confirmations
must rise in rank, or a third of the stake could have an honest validator confirm two rivals, and take its stake.

**Measured**, at 30,000 a second with 32 MB, on eight-core machines, four validators to each. Single runs of 10 to 15 s,
p50 / p99 in ms. Runs in one row were made within minutes of each other; rows cannot be compared.

| | Never | The blocks that end a term | Every block (a7bb9ee) |
|---|---|---|---|
| 48, one site (a round of 12 ms) | 48 / 180 | | 51 / 86 |
| 48, three sites | 307 / 495 | | 303 / 436 |
| The same, later | 384 / 653 | 361 / 546 | |
| The same, with near relays | | 325 / 492 | 320 / 468 |
| 150, one site (a round of 30 ms) | | 113 / 196 and 107 / 197 | 92 / 169 |
| 150 at 15,000, with 0.64 cores each | 143 / 261 | | 166 / 414 |
| 36 at 9,000 on one such machine (median of 15) | 340 / 533 | 331 / 522 | 327 / 547 |

**Wrong guess:** that it would always save most of a round. It saves the median nothing unless the payload is a large part of
the round, and it costs a pairing, a signature and a sync for each block, 12 to 18% more CPU. Where processors are short,
that is a loss. What we had not foreseen is that it shortens the *tail*. The final blocks of a term have no successor, and
waited for two rounds of the next leader's.

**Choice.** The leader asks, so that the policy is its own and needs no agreement. It always asks for the blocks that end its
term. It asks for others while rounds are long, its own checks do not wait for a processor, and it has no backlog.
`--tune confirm=…` gives the other policies.

**What it broke.** A confirmation syncs the signing record but not the block log. So for the first time the record could know
of commits that the log had lost. After a power loss of all, simulator seed 367 had every validator take that for being far
behind, and wait for entries that none of them had, while the blocks lay on their own disks. After ten seconds they all gave
up their state for a copy. Now nobody replays while it has the blocks (dda8619).

Builds from before this change take a vote and its confirmation for evidence, and must not share a committee with later ones.
None was released, so the protocol's version did not change.

## Proposals

The traces also showed one machine's disk stalling for 100 to 160 ms while it led. A quorum does not wait for one slow voter,
but everyone waited for that leader, since each proposal queued behind its votes' syncs. Only slashing depends on the record of
a proposal. So a view's first proposal is recorded, and a leader that restarts proposes no more in that view (3fdb918). That
takes a median of 2 ms off each block. Its effect on the tail was not measured apart from the rest.
