# 3140. A cut-off carries its zone's rule

**The problem.** The cut-off was a second of the day in UTC, fixed at genesis. A scheme closes at 18:00 in Frankfurt all year, and sometimes gives its banks another hour. Daily caps depend on the day, so every validator must find the same one, whatever its machine knows and whichever release it runs.

| Option | Why not |
|---|---|
| A zone's name, and a database in the program | Two releases would fork the state when a country changes its law |
| A list of the coming changes of the clocks | It runs out, and the governors must remember that |
| A motion twice a year, in UTC | The same, and sooner |
| **The zone's yearly rule, in the motion** | Morocco follows none, and needs a motion for each stretch |

**The choice.** The command reads the rule from the machine's `tzdata`, and checks it against each hour of the coming year. Governors approve the rule, in words. The name is only a label. The ledger's part is integer arithmetic, which a test holds against that database.
A cut-off in a skipped hour, or in one that comes twice, is read as RFC 5545 has it.

**Changes are keyed by business date,** and all are kept, so the date of an old entry never changes. The ledger refuses a change unless the day's old and new ends both lie ahead, and no day would be empty. So today can be extended or closed early.
A reader's calendar is thus right only up to the time at which it was read. The gateway and the follower read it again for a later entry.

**A wrong guess.** A daily cap names its day by the day's cut-off. With a cut-off that moves, that would have reset every cap in the middle of a day. The cap now keeps the name that the date has under the cut-off of genesis, so old state reads as it did.

**A day's end is no entry.** It follows from the times in the log, so no block waits for it, and a halt across the cut-off needs no special case. [3142](3142-closing-balances.md) says how a bank learns of it.
