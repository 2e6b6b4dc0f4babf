# 1521. What retired keys can always do

**Problem.** T1, T50, T51, T70 and V74 stood among the bugs, and their entries did not agree on which could be fixed. That retired keys can stop an observer was in SECURITY.md, with no row and no expected failure. It is now T73.
Earlier fixes here traded a halt for a fork ([998](998-a-newcomer-followed-the-forgers.md)). This entry shows why they had to. No rule changed, and the arguments are by hand, not in the models.

**The attacker** is members with a quorum of an old epoch's stake, who kept both halves of their voting keys on purpose. Such members can keep their node keys and a copy of their disks too.
Messages may be delayed for any finite time, as everywhere in this protocol. A victim acts only on its disk, its clock and the messages that it gets.

## A victim that is shown one history (T1)

Take A, B, C and V, with equal stakes.

1. C has crashed, and nobody attacks. A and B go on with the epoch, and later close it. V must commit with them, or one crash stops the network.
2. V is cut off, and A, B and C close the epoch. A and B then restart from copies made before that, and act as in 1. What C and the new committee send to V is delayed.

V has the same inputs in both. It commits at some time in 1, and so it commits a forgery at that time in 2. A longer hearing only asks for a longer delay.
Two of T1's three tests have forgers with fewer node keys than this. A rule might stop those, but [one honest peer would then no longer do to catch up from](260-a-rival-that-comes-first.md), and the attack above would remain.

## A victim that is shown two

The victim has signed neither X nor Y, which are both certified ends of one epoch, and has pinned neither. Some peers P name X, and others Q name Y.

1. X is true. Its rival's signers kept their keys, and Q are among the forgers.
2. Y is true. Its rival's signers kept their keys, and P are among the forgers.

In each, the forgers run the honest program on copies from before the fork, so they send just what they would send as honest members in the other. All else is delayed until the victim has acted.
**So a rule that follows X in 1 follows a forgery in 2, although an honest peer has shown it the truth.** That holds for any P and Q. For each pair a rule can only choose between a halt in 1 and a fork in 2.
Nothing inside X or Y helps, such as whether it seats the victim, since the forgers choose that too.

| | The victim | P | Q | It does | The price |
|---|---|---|---|---|---|
| T51 | A validator that missed the close | 30% | 30% | Waits | A halt in 1. The two sides weigh the same, so following would be a coin toss |
| T70 | A newcomer that missed it | 50% | 25% | Stops | A halt in 1. Execution 2 is T72, whose test failed when T70's passed |
| T73 | An observer, or a client | up to all the rest | any one peer | Stops | A halt in 1. In 2 it would go on serving forged balances, with the proof of a fork in hand |
| V74 | A validator that has taken X, as a server of reads | likewise | any one peer | Refuses reads | No reads in 1. In 2 it would serve forged ones |
| T1, third test | A validator that missed the close | over a third | a third at most, or a stranger | Follows X | A fork in 2. Otherwise one message would keep it out in 1 |

A client in V74 could instead believe the few endpoints that still answer. But it sees the same if those are the forgers, and the rest are honest nodes that have met them.

Which side each row takes is a judgement, and is not proved best. Execution 2 needs P's node keys, so the heavier P is, the more it asks of the forgers. A seated validator takes that risk, since the network may need its vote.
An observer could likewise go on once a quorum has named X. That would stop forgers who lack a quorum's node keys, and would let those who have them deceive it in spite of every honest peer. It was not built, since it widens trust.

What ends each case is knowledge from outside the two executions: a digest. A checkpoint that has been held for a trusting period is pinned on the assumption that no delay is that long.

## Two parts have neither a proof nor a fix

**T50.** A wary validator hears no strangers, so it will not follow a later close on one peer's word, even though nobody has shown a rival to *that* close. Any other validator would, after three seconds.
So this halt is not forced by the argument above, and ending it would cost only the risk of T1 that the others already run. But that means letting a timer end the wait of a node which knows that forgers are about,
and hearing strangers again while it holds a conflict. The first without the second was [T41](701-doubt-shut-out-honest-strangers.md). It is no small fix, and stays open.

**Paying in V74.** The reads are a limit, but a payment needs no true state. It needs a sequence that is not too high, since a far one leaves a signed payment that can be neither settled nor voided.
Receipts are still believed, so a client could search its own for the first unused sequence. That is a second way to choose sequences, in three SDKs, and was not built. V74's test is of this part, so it stays open.

## N3 and S50

Both had become stated limits, with passing tests, and their arguments still hold.

- [N3](360-enough-endpoints-must-vouch.md): a client with two endpoints sees the same if the silent one is dead, or is honest beside a forger.
- [S50](890-no-governors-after-a-disaster.md): the log has the same entries if an absent member is lost, or is honest and kept out. The way out is [a new network](1021-exporting-a-ledger.md#s50).
