# 1550. Where a rule is written down

**Problem.** The pages on the design and the testing had grown to 154 KB, and SECURITY.md to 28. A bank's engineer could not follow them. Each fix had added its condition to a page,
so the pages listed thresholds and exceptions, and had lost the reasons. The copies had also drifted. SECURITY.md said that stuffing and censoring hold a transfer for up to 5 s,
while [K20](1262-a-budget-for-fetches.md#what-is-left-of-k20) shows 8 to 15.

| Option | Verdict |
|---|---|
| Shorten the sentences, and keep every condition | That is how the pages became unreadable |
| Keep the old pages as an appendix | It would be one more copy, and would drift too |
| A page gives the reason and the rule, and the module gives the thresholds | Chosen. The pages come to 71 KB, and SECURITY.md to 9 |

A page keeps a number only if an operator or a reviewer acts on it. The five voting rules and the formats of the state stay whole.

**A wrong guess.** We expected to move much into the code. But the comments of the replica's modules already had nearly every reason, often better put. What had to move was how a start tells a torn write from rot,
the order of a vote's syncs, the lesser fields of the lab's summary, and the adversary's bounds and blind spots.

## Figures that left the pages

These were stated in SECURITY.md, and have not been measured again.

- The adversary's search found ways for three validators of seven to hold a transfer for 14 s.
- By making honest validators think themselves slow, a third of the stake can lead up to four views in nine.
- Four false reports of a backlog in nine terms earn turns as long as a true backlog does.
- If a third of 150 seats compete for the servers, a node that alone is syncing gets about a fiftieth of each.
- If attackers hide a slow clock that the quorum needs, the log commits in bursts, a minute or so apart.
- If a quorum's clocks jump ahead together, block time follows them, and unbonding stake is released early by as much.
