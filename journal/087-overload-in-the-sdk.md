# 087. What an overload does to a client

## Calls that expired without a reason

Four validators and their clients on two cores, offered 50,000 transfers a second, gave 14,736 silent drops. Nothing had been dropped. The calls were still
waiting when the run ended, and their errors did not say why. There were four causes, each of which now has a test.

- A node said that calls were pending only when their stream had had no reply for 900 ms. A long queue that moves always has replies. It now goes by the oldest call.
- The SDK applied a stream's `BUSY` only to calls that it had held back itself, and not to those that the node had left unread.
- It had no reason for a call that was waiting to be sent again.
- It forgot a reason after six seconds, even for a call that had been waiting all along.

The same run then gave none. Counting every expiry as an explicit retry would also have passed, and would have left the checker unable to see a real drop.

## A censor in an overload

[Journal 081](081-no-failover-into-an-overload.md) left every late call in place for twelve seconds while the other validators were congested. We compared three rules
with `fast load --rate 40000 --seconds 6 --hosts 1 --cores 2`, in which no validator is at fault, so that each resend is waste.

| Rule in an overload | A censor is left after | Resends | Settled a second |
|---|---|---|---|
| None | 0.5 to 3 s | 26,143 | 26,200 |
| Twelve seconds for all | 12 s | 641 | 27,500 |
| The greatest timeout, and then a probe for a small lane or a move for a large one | 3 s | 9,873 | 27,600 |
| **The greatest timeout; then one probe in each timeout, if the validator serves other clients** | 3 s | 165 | 27,500 |

The last row also has the smaller first window below. A censor that serves some clients of a process and picks on several others still holds all but one of those for up to twelve seconds.

## A validator that refuses within its credit

The tests of a full validator had been changed to one that states its true credit, and so never refuses. With the old one restored, 1,000 requests were sent 34,709
times: each pause ended with the whole backlog going again. A lane now shrinks to what its validator took, and grows by one for eight replies.

## The first window

A node assumed its part of 32,768 requests before it knew the leader's speed, at any distance. That suits 100 ms between sites. In one site a flood's first
burst went straight into large blocks, and a polite client's p99 in that second was 570 to 950 ms, against 300 to 550 afterwards. The budget is now in proportion
to the QC latency without a backlog, down to an eighth.

## Why the largest clients wait so long

150 validators that were offered 100,000 a second for 30 s had a longest latency of 24.7 s. The simulator shows the same: with 36 hosts on 1 Gbit/s links they settle 78,000
a second, and a request of the first second waits until the load ends. Fair queues serve every small client in full, so the whole shortfall falls on the few largest.
The ten largest send about a quarter of the load, and a shortfall of a fifth leaves them almost nothing.

We tried to help them in the SDK, with 12 validators and a shortfall of 16% for 8 s. Nothing did.

| | Longest latency |
|---|---|
| As it was | 9.5 s |
| Leaving a lane that barely moves after 3 s | 9.6 s |
| … and using congested validators to which a lane is open | 9.8 s |
| … and opening lanes to congested ones | 10.0 s |
| … and eight at once | 9.9 s |
| … or limiting each lane to 1,024 more than it answered in the last second | 9.6 s |

Serving all clients in order of arrival would give 1.3 s there, and 6 s after 30 s of a shortfall of a fifth. It would also let a flood delay everyone, since a flood
looks like a large client. Weighting a backlogged sender by a small factor moves the shortfall among the largest, and was not built. **So a longest latency of 2 s at 100,000 a second
needs a network that settles that many.** No sharing of a shortfall reaches it.
