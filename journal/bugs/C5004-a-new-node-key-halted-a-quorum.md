# C5004. A new node key and one crash halted a quorum (fixed)

**Found by** a tester of the core, on 0.4.0. It broke P11, P89 and P94.

**How it showed.** A bank named a new node key, and had the receipt from the leader. The leader died before any other node had the commit certificate. The bank followed the runbook and started with the new key. Three validators of four were up, and nothing ever committed.

**Cause.** A key could stand in for its seat only once the block that names it was committed, and that commit needed the seat's vote. [801](../801-a-key-that-a-block-names.md) had let such a key in as an observer, so that a leader could bring its own certificate. That does nothing when only a client has the certificate.

**Fix.** A key that only a speculative block names stands in too, if the seat's voting key has signed its claim. The claim has always carried that signature. A receipt means that a quorum has executed the block, so those who are left can all tell.

**What else was weighed.**

- *No proof, as for a committed key.* The model shows why not. A thief of the operator's key and one Byzantine leader could then take the seat's link with a block that is abandoned, and the log would never show it.
- *The command waits until a quorum has committed.* That would leave the SDKs, and anyone who reads a receipt as final, open to the same halt.

**Cost.** One signature check for each such claim. No message or format changes. A peer of 0.4.0 does not take the claim, so the halt is gone only where the rest of the quorum has upgraded.

**Tests.** `spec/handover/src/stand_in.rs`. `a_new_node_key_whose_certificate_died_with_the_leader_halts_no_quorum` and `restarted_peers_take_a_new_node_key_whose_certificate_died_with_the_leader` both waited 30 s in vain without the fix.
