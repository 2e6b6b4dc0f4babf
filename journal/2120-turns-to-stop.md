# 2120. Turns to stop

**Problem.** Banks that waited for `spare` together each counted on the other ([R319](bugs/R319-two-banks-are-spare-at-once.md)).

| Option | Verdict |
|---|---|
| A lease, or a slot of time for each member | An operator who is slower than the timer halts the log |
| Count out waiters with a lower number | A lower number may come after a higher one was told yes |
| Tickets, as in Ricart and Agrawala | A restart forgets the tickets seen, and a wait that was interrupted holds everyone up |
| A turn on the ledger | It needs a new rule, and a key that can sign |
| **Ask who stays** | Chosen, and the only one that was built |

**The rule.** Once the node looks spare, the command makes an attempt. The node asks its peers who stays, and takes the turn if those who answer make it spare. A node with a turn or an attempt does not answer.
So of all who have turns, the one whose attempt began last counted none of the others. Peers remember nothing. Attempts that overlap may all fail, and are repeated after a random pause.

An attempt whose command was killed gives way after five seconds, and can then no longer succeed. A turn never lapses. It ends when the operator stops the node, or by `status --end-turn`.

**Who may.** A turn holds up other banks, so it takes the credential that `config.toml` names `own`. Any other is refused, since a yes without a turn would be the bug again.

**Limits.** A node of wire version 7 takes no turn, and counts as staying, or no upgrade from it could go on. A node that restarts by itself [keeps its turn](bugs/D505-a-crash-ends-a-turn.md). A Byzantine member can say that it stays, and stop.
