# 2440. A gateway passes waived history only on its operator's word

A store that lacked a waived entry stopped for good ([Q606](bugs/Q606-no-orders-after-a-waiver.md), [Q607](bugs/Q607-no-events-after-a-waiver.md)). The entry is gone, so whatever goes on must go without it. The question was who decides that, and who is told.

Only the last option was built. The others were rejected by argument.

| Option | Why not, or why |
|---|---|
| Pass what a node says is waived | No proof shows a waiver. A liar that was the only endpoint to answer could hide a payment, or free a key |
| Give every unknown key 409 until its caller says that it is new | It would never end, and ISO 20022 has no way to say that |
| One setting, in positions, for requests too | Nothing proves where a missing request was. Each would also have to be asked for, at ten seconds for 256, and one lost fence spans 131,072 |
| The operator names the sequences and the waiver, which the errors suggest | Chosen. What is given up is in the configuration, and no node can add to the sequences |

A feed cannot prove where its gap begins, since the proof needs the first lost entry. So the store keeps only the end, and a reader is stopped there, after all that could be copied before it. A liar that alone answers for ten seconds could make a named gap begin earlier, but callers are still told of it.

The search for the end of a lost run tries 64 sequences at a time. It can step over a few sound requests between two waivers, so the guide speaks of all the orders of that time.
