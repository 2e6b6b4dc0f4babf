# 075. A collector of votes in every site, and noticing a frozen leader

**Problem.** Across sites a transfer took six long hops: to the leader, the block, votes, the QC, second votes, and the commit
certificate. Two of them only carry a certificate back from the leader. With 80 ms between sites that is 80 ms of every transfer,
and 160 ms of one that just misses a handover.

Figures are from `epochal-sim load`, one run each, in ms. [docs/reference/performance.md](../docs/reference/performance.md) has real ones.

| p50 / worst-window p99 | Before | Collectors |
|---|---|---|
| 9 validators, three sites 80 ms apart, 2,000 a second, with a close | 260 / 423 | 177 / 282 |
| 20 validators of uneven stake, five regions 10 to 200 ms apart, with a close | 412 / 732 | 263 / 522 |
| 9 validators in one site, 5,000 a second | 22 / 28 | 22 / 28 |
| Processor time for a transfer in the first row, µs | 175 | 197 |

## Who collects

| | |
|---|---|
| Every validator | The prototype. 150 validators would exchange three million votes a second. Not built |
| The leader names them | It knows only its own round trips, so it cannot tell two distant sites apart. Not built |
| A new set for each view | Spreads the work, but must be announced before the view, which a timeout makes impossible. Not built |
| **Self-election by suppression timers** | Needs only each node's own round trips, and one message. A collector that is dead, slow or Byzantine is replaced by the same rule that elects the first: whoever's QCs keep coming from afar volunteers |

Collectors keep their place through a handover. Drawing them afresh would have taken the two hops back in the very window that
matters most. Byzantine validators can ask for votes too, but a voter serves only the first eight in an order that the epoch's
checkpoint fixes, and an honest volunteer is the first working validator of its site in that order.

## The third pairing

A validator now verifies its collector's QC, and the leader's next block carries another QC on the same votes. The prototype skipped
that second check. That is unsafe while the block's id covers the signature: a block with a false one is certified by those who
knew the votes, and is invalid for whoever fetches it later. The choices were to pay 1.2 ms more for each block at each validator;
to define validity by the votes alone, and let honest nodes pass on false signatures, which gets them banned; or to take the
signature out of the id, and have each validator **substitute** the QC that it verified. We chose the last. Evidence must then compare ids, or
anyone could frame a leader with two copies of one block.

## Who asks for confirmations

The leader used to ask in a message, once it had the QC. With collectors that request comes 40 ms after the QC. Letting each
collector decide would waste confirmations whenever two sites disagreed. So the leader marks the header. That removed a message,
and the guard against a leader that repeats it. The safety rules did not change.

## Failures

| Worst-window p99, 20 validators | Collectors alone | And these |
|---|---|---|
| The leader frozen, 80 ms between sites | 987 | 602 |
| The same in one site | 425 | 260 |
| 7 validators, one a proven equivocator | 545 | 292 |

A QC needs a quorum, disks and a block, so the wait for one must be long. A pong needs none of them. So a validator whose requests
are waiting pings a leader that has gone quiet, and gives up after two round trips, with a floor of 200 ms. This reuses the
failure detector that already watched the next five leaders.

**What failed.** At first a view that ended this way did not shrink the next leader's blocks, as one that ends without progress does.
The scenario of validators short of processors then passed its limit of 5 s. A leader that falls silent in its view may be
overloaded as well as dead, so blocks now shrink unless it was silent before its view began.

**What a review found.** Evidence now travels in a message of its own, and nothing signs a justify's bitmap, so a padded one made the
accusation too large for a request and crashed its receiver. And a validator judged itself slow by its absence from QCs, whose signers
one Byzantine collector can choose in every term; across sites it now asks only whether it had voted when the QC came. Left: a
Byzantine validator can echo a false time in its pongs and so seem near to everyone. It can then keep sites from electing a true
collector, as long as it delivers each QC before the leader does.

## A halt that the search found

We believed that a Byzantine collector could only cost its own site two hops, since the leader collects too. But a validator does not vote for a
block that it knows to be certified. Byzantine collectors can make a QC from their own votes and those of the quicker honest validators, give it to
one slow voter, and keep it from the leader. If the leader needs every honest vote, it never gets a quorum, and every view fails. A reading of the
change had missed this, and the search found it within twelve core-minutes on one of twenty machines.

A validator now sends such a QC to the leader in place of its vote, so the leader gets no more messages than it would without collectors. Voting
anyway would have changed a safety rule. The strategy is kept as `qc-kept-from-the-leader.toml`.

## Shorter terms

A censor holds transfers for as long as it leads. A change of leader still costs two hops, so we expected short terms to cost honest
networks dearly. But a term of a second already put a change of leader into every window's p99, and more of them add little.

| Worst-window p99, 20 validators, simulated | `term_ms` 1000 | 500 | 250 |
|---|---|---|---|
| Three sites, with a close | 295 | 334 | 303 |
| One site, with a close | 30 | 30 | 31 |
| Three sites, a quarter of the stake frozen | 602 | 663 | 659 |
| Three sites, a quarter of the stake censoring | 3,218 | 2,251 | 1,701 |

On real machines, with 150 validators in three sites at 30,000 a second, one run with 400 ms had a median of 245 ms and a p99 of 395.
The calm seconds of a run with 1,000 ms had about 260 and 400. We made 400 ms the default in b100299,
and took it back in 24d80c1, because five scenarios failed. Three only assume terms of a second. But in one, a voter on a slow
link read as silent to an observer, and we did not find out why that or the fifth failed. Operators can set `term_ms`; validators
need not agree on it, though a censor's turn ends only when a third of the stake has timed it out.

## Not built: proposing before the last QC

The design called for the next leader to propose on sight of the `last` block, as in Moonshot. That changes the rule for a view's first
block, near which a fork was once found. To bound what it could gain, we ran the first row with no change of leader at all
(`term_ms=60000`): the worst window went from 285 to 264 ms, and the p99 outside handovers from 269 to 211. A real change of leader would
keep one of its two hops, so the gain in the number that matters is about 10 ms. Spreading the next epoch's blocks early was
modelled at 18 ms, and is not built either.
