# 146. J5: a seat moves to a new node key only with its answer

Also I5.

**How it showed.** Two banks of four asked for new node keys in one epoch. The next close stopped the network, with every node up.

**Cause.** The old node answered the roll call, and the close seated its voting key under the new node key. No node had both.

**Fix.** While a node key waits, only that key may answer, or ask for a rekeying. The seat moves with the answer, at any close, and otherwise keeps both old keys and its address. Naming
another key during a roll call voids the answer. So the node that has a seat's node key always has its voting key. A thief of the old key can no longer answer first, and is shut out in one close, not two.

The move also shuts out the old node. So a node whose key waits answers only once it holds the history: otherwise members that all moved to new machines would cut off its only copies.

**Tests.** `sim/tests/scenarios/new_node_keys.rs`, `ledger/tests/rules/members.rs` and `rekeying.rs`. The simulator's seeds now change node keys, and both checkers hold each seat's node key against the
answer. The model is `node_keys.rs`.

**Cost.** A member whose new key runs on no node misses each roll call, and so keeps its voting key. A bank that swaps the file in place
[keeps its vote](253-a-third-replaces-node-keys-at-once.md). No format changes.
