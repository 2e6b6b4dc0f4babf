# 1591. What still grows with the seats

**The read gate still costs more with more seats.** A node that is read from needs a quorum's word in every five turns. That word must follow its own question, and rest on node keys, since voting keys retire.
Among 1,000 with Zipf's stakes, that is 34 pings a second of the 305 messages that a validator sends. With milder stakes, or a silent region, it is several times as many.

| Option | Cost for a reader | Why not |
|---|---|---|
| Seats sign a root of nonces with their node keys, and collectors hand the signatures out | Still one signature for each seat of a quorum | Each collector would send 10 MB in every period. That is what [TCs did](1590-why-a-silent-region-stopped-a-thousand.md) |
| A sample drawn by stake | 68 draws for odds of 2^-40, if all answer | With 28% silent it must tell 72% from 67%, which takes thousands |
| Take a QC that holds our own vote as the answer | Nothing | The other votes in it may be older than ours. And no block's id covers the signers of its justify, so later QCs show no more |
| Pings open the gate, and QCs over a nonce keep it open | Constant | It is safe only while keys that retired seconds ago have not leaked, which is a rule that rests on a timer |
| Each node has a lasting BLS key too, and collectors add up signatures on a root of nonces | One pairing and four messages | The only one that is both constant and as safe. But all must agree on each key, or one small seat spoils every sum. So it needs a new field on the ledger, with its rotation, a model and pings as a fallback |

We built none of them. The gate turned out not to be what stopped a thousand validators, once its bursts were spread out.

**The profile at 300 seats is flat.** We sampled twelve of 300 real validators on a busy machine, at f70d6299. Idle, half of their time was the ordering thread's and a third the links'. The largest items were
the kernel's for waking a thread, and then pairings. In a roll call, pairings led. No function of the replica or the ledger took 1% in either.

So idleness costs what its messages cost: heartbeats on two links to each peer, votes that are sent only to be seen, and the gate's laps while any client polls the status. Only fewer links would cut that much.
A roll call costs each validator one proof of possession for each seat, which is already checked in batches. At eight in a block it takes 125 blocks among 1,000, and the whole grace of over 30 s if a seat is absent.

**The console.** We opened it in Chromium, on a real status whose one seat was copied a thousand times with Zipf's stakes. Thin slices of the stake bar were all edge, so 83% of the stake seemed to fall short of the quorum.
Silent seats were lost among the rows, and each refresh took the browser 360 ms. Now thin seats share a slice, the table lists a hundred seats with the troubled first and has a search, and a refresh takes 60 ms. It still fetches 1 MB each second.
