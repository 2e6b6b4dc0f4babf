# 1341. One mechanism for long timeouts

**Problem.** Four parts decided how long to wait beyond the back-off, and each patched another: the ceiling on a turn, the doubts, the failure clock, and the rules by which a node damped its own claim to be slow.
They had two notions of a validator's return, and three of what a handover undoes. Liars who claimed to be slow still had long turns ([W21](491-a-validator-returns-in-doubt.md), [W90](1290-a-liar-with-a-slow-disk.md)).

**Decision.** `ordering/patience.rs` replaces the four. A claim is only an upper bound, and failures that the node has seen decide how much of it is granted:

    grant = min(1.5 × what a blocking set of leaders each used, max(the quickest quorum's claim, min(the slowest claim, drought / 4)))

The drought is the time since a handover or a validator's connection. It does the work of the doubts' rounds, witnesses and records. Since no claim is believed by itself, a node no longer damps its own.

| Option | Result |
|---|---|
| One rule for every timeout: twice what a blocking set needed. This was an earlier trial | 18 of 549 scenarios newly failed, most for slow recovery after an outage |
| The formula with no slowest claim, so that a quarter of the drought is always granted | 6 of the 68 nearest scenarios failed. Two missed limits of 5 and 10 s, and four need many quick failed views. Nobody in those four is slow, so claims do buy something |
| Growth by two, and not by one and a half | It passed, but for one scenario whose transfer was saved before the close that it is there to test |
| A failed turn never lowers its leader's figure | 920 and 850 s in the test below. No gain, and a dead leader's figure would stay for ever |
| **The formula** | Every scenario keeps its limits |

**Cost.** Attackers that hide an executor of 10 s hold five transfers for 900 s among four seats, and 840 among thirteen. [Journal 850](850-one-handover-ends-all-doubt.md) had 603 and 705, on older code. A handover now ends the
whole drought, so each Byzantine leader can add one more wait of four long turns by handing over. That attack was not measured again.

## W90 is closed

Syncs lengthen a wait only as far as a blocking set reports them. One honest slow disk that completes the quorum is then left to the back-off and to the grant.

## W21 is narrower, and cannot close

Two rules make its old scenario pass. A leader needs no slow validator to propose, so one that has not proposed is never granted the slowest claim. And in a long view voters repeat their votes, so an honest leader's
turn goes on as soon as the lost votes get through. The first handover then ends the long turns, where it took five.

A liar that *proposes* still has a long turn, and a new test is expected to fail on that. We worked through sending votes to everyone in long views, so that anyone could make the QC. The liar then shows its block to only some honest
validators, and the others time out. Those who are left see just what they would if the others were attackers and the liar's accomplices were slow and honest, so they must wait. [2301](2301-attempts-at-four-stalls.md) has two attempts that failed.

B3 is untouched: its cure changes the safety rules.

## The count

| In the timeouts, counted as in [088](088-counting-the-mechanisms.md) | Before | After |
|---|---|---|
| Mechanisms | 11 | 8 |
| Lines of the four parts, without tests | 296 | 151 |
| Constants of type `Duration` in the whole replica, tests included | 117 | 115 |

The aim of twelve mechanisms and fifty durations for the whole replica is far off. Only about fifteen of those durations are the pacemaker's, and the rest belong to fetching, trust, the mempool and the handover.
[The protocol](../docs/internals/protocol.md#timeouts) lists the eight, each with a test that fails without it.
