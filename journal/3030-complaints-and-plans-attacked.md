# 3030. The new rule of voting, complaints and plans, attacked

A tester who had not written them read the changes of [3020](3020-complaints-come-first.md) and [3040](3040-each-shard-once.md) to [3044](3044-forgers-are-checked-apart.md), and tried each suspicion that a script could show.

## What held, by reading

- **Rule 1.** A justify that ranks as high as the last vote is of the same view, and the block stands above it. So a validator's votes still rise in height, which the proof needs, and no two of them are evidence to this release or the last.
  The last vote is in the signing record, so a restart changes nothing. The cosigner compares stamps and knows no rule of voting. The model's `may_follow` is the code's test, and allows more where the code's tree is too short.
- **The rule is in every protocol version,** and not only the fourth. No verifier can see it, and whatever the old rule allows the new one does, so a mixed network is a run of the same model.
- **Unchecked blocks.** A block is marked only from a verified QC, down its own parents. Its payload is still compared with the header's hash. Siblings and descendants are checked as before.
- **Old nodes and complaints** never meet, since no leader stays before version 4.

## What did not

| Bug | Harm |
|---|---|
| [R1051](bugs/R1051-a-censor-behind-a-saturated-seat.md) | A censor held a transfer for 4.45 s behind one saturated seat |
| [R1052](bugs/R1052-a-lost-request-seemed-to-wait-its-turn.md) | A lost request cost an honest leader its term |
| [R1053](bugs/R1053-patience-doubled-across-good-leaders.md) | Censors that were not in a row could reach 32 s each |
| [R1054](bugs/R1054-a-plan-aimed-at-one-seat.md) | A leader could multiply relays' traffic to one seat by nine |

For R1052 we first meant to resend whatever a later request had overtaken, as TCP does. But a client that has moved leaves copies at two nodes, so requests overtake each other most in an overload.

On real processes, 20 validators 80 ms apart settled 2,000 a second with a plan for every block that could have one. Seven, with a quarter of the stake, objected to every leader, and each also censored, equivocated or forged.
Another was killed, and an epoch closed. Every promise was kept, and the longest wait was 2.3 s. That was one run of 24 s, before the four fixes.

## What is left

- **A swamped node never objects alone,** so a leader that keeps it swamped can leave it out for a term. Its lag is measured only up to 4 s, so beyond that it cannot tell a censor from its own delay.
  A narrower excuse would not help, since the leader chooses the lag. This was found by reading, and is now in the documents.
- **The slow leader is not mended.** With 36 equal seats at 3,000 a second, a leader that turned twenty times slower gave a worst window of 433, 420 and 412 ms, so we did not find the runs that gave 779.
  In the one that we read it kept its term for three seconds, at a median of up to 346 ms. A quicker test of its own speed would also fire on the hiccups that the 120 ms are there for.
- The liars that object also complain of their own terms and their friends', which flatters the design a little.
