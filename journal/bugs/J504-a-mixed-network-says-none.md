# J504. In a mixed network, a gateway can still say that a final payment does not exist

**Found by** a tester of the fix of [S425](S425-a-lone-endpoint-that-is-cut-off.md), of which it is the rest.

**How it shows.** Two of four seats run 02233261, and the gateway's only node is cut off silently. A search for a final payment gets 200 and no events.

**Cause.** That release cannot be asked for its high QC, so [the read index](../2260-a-read-index.md) counts such a peer for as long as it seems to be connected.

**Attempt.** Each round sent those peers a ping with its nonce, and counted one only on its pong. In one run on real processes, the search then waited and found the payment. It was not kept, since it changes the replica and has not been through the simulator's scenarios. It would not help a node that only lags, since a pong shows no high QC.

**Test.** The expected failure `silent_peers_of_the_last_release_vouch_for_nothing`. A fix must also give `peers_of_the_last_release_hold_no_call_up` its peers' answers.
