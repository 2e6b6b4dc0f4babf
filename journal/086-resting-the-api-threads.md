# 086. Resting the API's threads, again

**Problem.** Four validators at 100,000 transfers a second spent 45 µs on each, where ce2520c spent 33. [Journal 081](081-no-failover-into-an-overload.md) blamed the
SDK, for writing each call at once.

**Cause.** That was wrong. Most of 2,000 clients send one call every 40 ms, and no SDK had ever batched those. The threads that serve them woke 24,000 times a second,
and woke the replica's thread 16,000 times. At ce2520c they slept between rounds, and [journal 062](062-fair-queues-at-the-node.md) had removed that in the belief
that messages would grow with the load. They do so only for a large client.

Each row is one run of `epochal-lab run --rate R --seconds 6 --seed 5` on a 32-core EPYC without IFMA, at 5a1c1ab. Cores are those of the four validators' API threads together.

| Rounds at most every | The SDK's messages at most every | Cores, user and kernel | µs a transfer | p50 and p99, ms | Settled of 200,000 a second |
|---|---|---|---|---|---|
| | | 2.6, 2.0 | 43.3 | 171, 300 | 117,600 |
| | 10 ms | 2.4, 1.9 | 42.8 | 173, 308 | |
| 1 ms | | 2.0, 1.5 | 39.5 | 164, 287 | |
| 2 ms | | 1.8, 1.3 | 37.4 | 161, 295 | 120,000 |
| 2 ms | 10 ms, or 20 at the higher rate | 1.8, 1.4 | 38.9 | 172, 295 | 125,000 |
| **4 ms** | | 1.7, 1.3 | 36.7 | 165, 289 | |
| 8 ms | | 1.7, 1.2 | 36.9 | 171, 305 | |

**Choice.** The threads rest for up to 4 ms, and the SDK still holds nothing back. Spacing its messages may gain 4% in an overload, but it would delay a large client at every load.

| When to rest | |
|---|---|
| By the callers' wait and the want of processors, as at ce2520c | It needs two inputs from other threads, and slept for up to 100 ms |
| On a fixed period | A quiet node would pay 2 ms each way for nothing |
| In proportion to the time that the round took | State sync and pages of the log share these threads, and would be slowed |
| **In proportion to the messages that the round read** | Built. It sustains itself above about 3,000 messages a second on a thread, and dies out below |

**What is left.** A message costs a validator about 26 µs, spread evenly over the kernel, HTTP/2 and gRPC, with no function above 2%.
