# 1500. One request fences off all that a gateway may have forgotten

**Problem.** G30: a request that a gateway's store had forgotten, and that was still on its way, could be paid beside its repetition. A test showed it. [1471](1471-no-fence-at-a-start.md) ended with a cure that it did not build:
one request that voids every unused sequence below a number.

**That argument had three holes.**

- It took the window for the bound. But a request beyond the window is only skipped for now, and the fence itself brings it within reach. The bound must hold when a request is *signed*, against a proved floor.
- Every used sequence had an entry, and all that waits for a receipt relied on it. A request behind a fence would have got `HISTORY_MISSING` from every node for ever. And "used" would no longer tell paid from voided, which is all that a gateway needs to know.
- The number comes from a read, which may be stale. And the fence that a crashed gateway left may be the one that gets the sequence.

| Option | Why not |
|---|---|
| The lease of 1471 | It needs no new rule, and would serve protocol 1. But it needs a controller, keeps the voiding of gaps, and makes each burst wait for a commit |
| Stamp each request with a generation, and refuse old stamps with an entry | Eight more bytes in each transfer |
| A fence that runs only at the floor, or only when there is no gap | Its outcome is one number. But the other site must stop and drain first, and one order under a replaced key blocks it for good |
| A fence with any number | A node could not find it from a voided sequence, without a new index in the log and in the public volumes |
| An outcome that is a plain bitmap, or a list of gaps | With the first, two small requests write 32 KiB of log. The second can reach a megabyte |
| **The number is the fence's own sequence, a multiple of 2^17, and the outcome has the bitmap's words that are not 0** | Chosen |

Only the last was built. A node that finds no entry under a used sequence looks under the next two multiples, and answers with the fence's receipt. So every SDK gets its old `SequenceTaken`, with proof, and its outbox signs again.
Each word of the outcome was paid for by an earlier request, and the most is 48 KiB. A transfer gains no byte, and one test of its sequence's low bits.

**Why one fence is enough.** No gateway signs 2^17 or more above a floor that it has seen proved, and floors only rise. A gateway counts a fence only if the receipt is for bytes that it has just signed, and shows a floor at least 2^17 below the fence.
Otherwise it sends another. So nothing rests on a fresh read or on a timer.

| Case | What happens |
|---|---|
| One of two sites restarts | The other's orders in flight are fenced and signed again, never called off. That site does not fence in turn, or the two would never stop |
| A crash loop | The fence waits for the first order, and is one entry. An earlier fence that is still on its way is behind the next, or loses its sequence to it |
| A start in a halt | Orders get 503 until the fence commits. A running gateway takes 131,072 more |
| Protocol 1 | Orders get 503, with the cause. No release had a gateway, so nobody loses one |
| Another signer has used the fence's sequence | A fence at the multiple below brings the next within reach |

The voiding of gaps, its grace of two seconds, and asking every endpoint for a fresh read are deleted. An order under a replaced key no longer needs a void by hand.

**Signing again is now ordinary, which showed one more hole.** An order with `?new=true` looked for no stray. A backup could hold it as pending, and then its second request could be paid and forgotten, and a third be signed unasked.
The caller's word now covers only the strays from before the order lost its sequence. This was found by reading, and has no test of its own.

**Measured,** on a machine with a load of about 60 on 32 cores, so the latencies say little. `bench/day --restore --seed 2 --seconds 150` had 30 kills and 7 restores, and found no problem in 2,189 movements.
`bench/gateway --rate 10000` checked every answer and balance in each run:

| Run | p99, ms | µs of processor time for a payment |
|---|---|---|
| 200,000 payments, which is past the bound | 161 | 152 |
| 120,000, with another signer's fence in the middle, twice | 366, 728 | 149, 127 |

Before the change it was 149 to 162 µs, on an idle machine at twice the rate. The ledger's time for a fence was not measured; it reads at most 1,025 records of a ring.

## What is left

**A store that goes back in silence.** A running gateway fences when PostgreSQL's start time changes, when the counter falls, or when another request takes its sequence. A dump that is loaded into a running server can show none of these to an idle site.
To catch that, every commit would need a fence. So the gateways must be stopped for such a load.

**The outboxes of the command and the SDKs do not have this fault, since they promise less.** They never read the log to recover, so a key whose file is lost pays again, whether its request was on its way or long settled. A fence alone would not change that.
While the folder lasts, they store before they send, and sign again only on a receipt.
