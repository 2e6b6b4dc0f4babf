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
