# 1782. What `spare` must know

**Problem.** In [A201](bugs/A201-spare-for-a-needed-node.md) every validator voted, but one did so only through the node that was to stop.

| Option | Verdict |
|---|---|
| Wait for a QC that another leader made without this node | A quick node is in every QC, so it might wait for ever |
| Have a badly linked node say that it is not whole | One bit cannot say without whom it is badly linked, and readiness reads that bit too |
| Have the command ask every validator | It needs their endpoints, and a credential at each |
| **A message with the members that a validator cannot reach** | Chosen. It is sent only on a change, to a few peers in each round |

The node then drops whichever seat is cut off from the most stake, until the rest all reach one another. That can refuse a stop after which the log would limp on, which is the safe side.

**Limits.** A peer of wire version 7 tells nothing, so a cut between two such is not seen. A link that swallows packets is noticed two seconds after its next ping. A Byzantine member can count, and then stop.
