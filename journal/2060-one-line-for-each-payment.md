# 2060. Each queued payment is in one line, and lines are served by round robin

**The problem.** L212, L311 and V312 were each a funded payment that never had a turn. One ranking of senders did two jobs: it chose whose request was next, and it kept a sender of dead payments out of the others' sets.
A deal has several senders and a sender has both kinds of payment, so no payment had a place of its own, and nothing could be proved. Trying to prove it found L401.

| Option | Verdict |
|---|---|
| Take the older kind first, as V312's report proposed | It leaves L401 |
| Take the oldest covered payment first | A thousand old deals hold everyone for a thousand requests, which is L212 |
| Rank each sender's deals and lone payments apart | Two busy senders' lone payments are then never in one set, so their gridlock stays |
| A line for each set of parties | A bank with thirty clients can open new lines for ever |
| **One line for all lone payments, and one for the deals that each sender began** | Built |

**The rule.** The line that was served longest ago, and has a covered set, goes next, whatever became of its last set. In a line of deals the oldest goes first.
With `n` lines, covered lone payments wait for at most `n` requests, and a deal with `k` before it in its line for `n (k + 1)`. Only a new sender adds a line.

Spoilers are now a separate list, which only the lone payments' search reads. A deal needs none, since it can spoil only itself.

**What is left.** If more lone payments are covered in every round than a request holds, each sender's smallest go first, so a sender that keeps that up delays its own largest.
