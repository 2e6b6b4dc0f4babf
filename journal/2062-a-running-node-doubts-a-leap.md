# 2062. Keeping a leap of the clock out of block time (failed)

**The problem.** Once block time has followed a wrong leap, true deadlines seem past for at least twice as long ([K211](bugs/K211-a-clock-leap-releases-stake.md)).

| Option | Verdict |
|---|---|
| Judge deadlines by a second time, which may go back | Each entry and header would need it, and a request that was late could become timely again |
| Let the node's whole clock ignore the leap | A machine that really was paused for weeks would go on trusting retired keys |
| Limit every step of block time | After a true outage, requests would settle long after their deadlines |
| **Leave the leap out only where blocks are dated and judged** | Built, and dropped |

Only a running node has evidence: its wall clock moved, and the time since boot did not. It shows its peers the clock without the leap, or nodes that leap together would confirm one another.
It takes the leap once over a third of the stake shows the later time, so a slow clock that is put right is believed within a ping. A restart is the operator's confirmation.

A voter accepts only times that it would have accepted anyway, so agreement is untouched, and no format changes. Clocks that differ by any fixed amount were already no obstacle to progress.

**Why it was dropped.** A tester put slow clocks right, as NTP does after a boot. With three of four nodes slow, or two while a third was down, block time then stood still although every clock was right ([L421](bugs/L421-block-time-stood-still.md)).
That is commoner than a wrong leap of a quorum, and it settles late payments where K211 only refuses timely ones. No node can tell a correction from a wrong leap.
