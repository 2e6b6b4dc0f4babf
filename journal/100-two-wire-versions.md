# 100. Two wire versions at once

**Problem.** A node spoke one wire version and hung up on any other. So a release that changed any message stopped the network from when a third
of the stake had upgraded until two thirds had, and the runbook told 150 banks to agree on a time.

**Options.** Only the last was built.

| | |
|---|---|
| A self-describing encoding, such as Protocol Buffers | It covers added fields, and no other change. Messages carry signed values in Borsh, so there would be two encodings |
| Switch at a checkpoint, as the protocol version does | A node needs a link to learn which epoch it is in, so one that was away could not ask |
| A version in every frame | The sender must still know what the receiver can read |
| **Agree for each link, in the hello** | No state outlives a link, a roll-back is just another connection, and the replica is untouched |

**Choice.** The hello names a range of versions, and a link speaks the newest in both ranges. A version is a number with two functions, to encode and
to decode today's `Message`. A broadcast is encoded once for each version in use, so a Byzantine peer that claims the older one costs one
more encoding of each message that it is sent. The hello also names the release, so that a roll-out can be followed.

The first release has no predecessor, and its list has one version. To show that the mechanism works, the feature `next-wire` builds a node
with a second version, in which no message decodes in the first.

**A trap.** Frames wait for a bulk link already encoded, in the consensus link's version. If the peer has restarted meanwhile, the new link may speak
another. Such frames are dropped, like all else that was in flight.

**Measured**, with `release/upgrade`: eight planned stops of 1.5 s each, four of them of the leader, with a handover half way. All validators
shared one 32-core machine with IFMA, on which other work kept the load average between 60 and 185. Every run is listed, and none broke a promise.

| Build, validators, transfers a second | Load average | Longest gap in receipts | Longest latency |
|---|---|---|---|
| Debug, 4, 2,000: what `make test` runs | about 60, 131 | 74 ms, 94 ms | 0.22 s, 0.27 s |
| Release, 4, 5,000 | 83, 142 | 161 ms, 593 ms | 0.32 s, 0.80 s |
| The same, with the seed 619158455 | 126 | **2,377 ms, which fails** | 7.5 s |
| Release, 7 in three sites 80 ms apart (four are upgraded), 5,000 | 152, 185, 144 | 565, 769 and 749 ms | 2.1, 17.7 and 1.3 s |

The run that failed had its seconds without a receipt from 5 s after the last stop began, with no event left. That points to validators starved of
a processor, which the lab runs at a low priority, but the run has not been repeated on a quiet machine. A build that speaks only the new version
fails the rehearsal, as it should.

**Wrong guesses.** That a leader's planned stop would cost a timeout, which is 400 ms: it already ends its term on SIGTERM, and needed no change. And
that restarting at once was a fair test. The first rehearsal did so, and gave a gap of 81 ms, but a node was back within half a second, so
it would have passed even if the quorum had needed that node. Each now stays down for longer than the gap that is allowed.
