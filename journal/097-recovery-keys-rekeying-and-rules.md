# 097. Recovery keys, rekeying closes, and rules that can change

**Problem.** A lost operator key stayed lost ([029](029-lost-keys.md)), and a stolen one belonged to whoever rotated it first. A
validator that had lost its voting key counted as faulty for up to a day, unless the governors met. The epoch's length was fixed for good. And
governors had to retype a motion exactly: a trailing space made a second one. We found all four by following the runbooks. None is a matter of
speed, so the options were argued and not measured.

## Either key may be the thief's

| Option | A thief of the operator key | A thief of the recovery key |
|---|---|---|
| The recovery key always wins, after a delay | loses | takes the member. Naming a recovery key would add a way to lose everything |
| The operator key can veto | keeps the member | loses |
| Recovery always needs the governors | loses | loses, but a plain loss now waits for the governors |
| **Each key can replace the other, and the governors decide only a dispute** | loses | loses |

The ledger cannot tell the two cases apart, so the rule is symmetric. There is no operation for objecting: the owner asks to replace the stolen key,
which it must do anyway, and that is the dispute. The governors can only uphold a request that one of the member's keys has made.

A change is completed by sending the same request again, and not by a timer. That needs no new kind of entry. It also settled a dilemma. If rotating
the operator key dropped its pending request, a routine rotation would end a dispute in the thief's favour. If it did not, a thief's old request would
come due by itself. With two requests it can stand, since the thief no longer has the key to complete it.

The recovery key has sequences of its own, or a thief could use up the sequence of each request that was signed offline. And a new key is compared only
with the signer's own. Otherwise the thief could take each proposed key first, and have the request refused.

**What it does not do.** During the delay a thief of the operator key can spend the clients' money, unless the governors freeze the member, and can
have its stake slashed. A request that froze the member by itself would give that power to a thief of the recovery key. And a thief of the recovery key
wins if nobody looks for seven days.

## A close that changes only keys

The first design let a validator do what the governors' `EarlyClose` does, once an hour. Unbonding counts seconds, so that looked harmless. It was not:

- Absences and a leave's wait count *closes*. Three members could make a leave overdue in three hours, where the governors were meant to have three days.
- A leaver could start its unbonding a day early, and anyone could choose the moment at which another member's node key changed.

So such a close freezes nothing and counts nothing. That opened two more holes, and each has a test. Since every close restarted the epoch's clock,
members that took turns could have put off every leave for ever; the schedule now runs from the last ordinary close. And a removal's digest covers the
epoch less the absences, so each rekeying would have voided the governors' approvals.

The bound for the network counts from the last rekeying, and not from the last close, so an honest validator is usually served at once. It cannot be
starved, since anyone's rekeying renews its key too. One Byzantine member costs one more handover a day, and 24 of them one an hour. They could then keep a
comparison of the public archives that takes over an hour from ever counting. The node asks by itself, so a thief of the node key no longer has to wait
for the daily close to seat a voting key. We accepted that, since the two keys lie in the same home.

## Rules

The trusting period may only grow, like unbonding, and an epoch may take only half of it. Otherwise one motion could expire every node's trust, and no
later motion could commit. Unbonding stops at 366 days, and applies only to seats that end after the change, so the governors cannot trap stake.

## Motions

A motion's number is the position of its first approval. A counter in the state would have been shorter, but only a node's word would then say what
motion 7 is. With a position, `approve` reads the motion from the log, with a proof.

The first build kept each motion's text in every approval. That made a governor's slot 32 KiB, and added 224 KiB of mostly empty address space to every
state. A test of power losses on a small state then failed, because that state had become large enough for its writes to be deferred. The texts now have a
table of their own, which takes nothing until a motion is open.
