# 1012. The read gate without chatter: a measurement and a design

**Nothing here is built.** The gate promises that an answer which can go stale is at most five turns old, by the node's own clock. To know that, each validator pings every seat whenever its last word from a quorum is two turns old,
whether or not anyone reads.

**Measured** in the simulator, on an idle network at three sites 80 ms apart, over 20 s. The figures are the messages that the mean validator sends in a second.

| Seats | Pings and pongs | Votes | Certificates | Blocks | `Collect` |
|---|---|---|---|---|---|
| 12 | 25 | 31 | 16 | 7 | 3 |
| 48 | 71 | 36 | 19 | 8 | 3 |
| 150 | 164 | 37 | 20 | 8 | 3 |

Only the pings grow with the committee, and at 150 they are 71% of all messages. The failure detector accounts for at most 30 a second of them.

| Option | Messages at 150, by arithmetic | Verdict |
|---|---|---|
| Ask only while reads have come in the last few turns | None when idle, and as many as now under reads | Take it. The first read after a lull waits one round trip to a quorum, and must wait, not be refused. Readiness probes and the account index use the gate too, and must count as reads |
| Ask the heaviest responsive seats that make a quorum with a margin, and all others only if that fails | 55 to 75% of now | Take it. Any quorum gives the same guarantee. The heavy seats then answer more than the light |
| Let each ping echo the peer's last nonce, so that it is also a pong | Half | It ages the word by up to a period, which the five turns cannot spare |
| Ask a blocking set | A third | Unsafe. It need not share an honest member with a quorum that has moved on |
| Put nonces in a block, and take the votes on it as the answer | One for each validator | Unsafe. Retired voting keys can forge it, and the gate must rest on node keys |
| A collector gathers nonces into a Merkle tree, and each seat signs the root and its view with its node key | About four a period for each validator | The only one that does not grow with the committee. It needs a new signed message, a model, and the pings as its fallback. Each validator would check about 100 signatures a period |

The first two need no new message. The main job reads at every validator, so only the second would help it, and the last is what 1,000 seats need.

**Collectors.** A starved host takes its peers for distant, since even its quickest ping has queued, and then elects collectors within one site. The kernel's least round trip for the socket leaves out both
processes' queues. The shell could report that as a link's distance, and leave pings to measure delay. It would be wrong behind a proxy that ends TCP, such as the lab's, so it needs a trial first.
