# 742. Y11: an answer with the old node key kept a roll call open for ever

**How it showed.** [The adversary](740-what-the-adversary-had-not-drawn.md) had one validator of four never say `close`. A slow honest one answered the roll call, its member's
`RotateNodeKey` reached the log before the answer, and it restarted with the new key. Transfers went on, but the epoch never closed. One validator that is down would do as well.

**Cause.** The keyring keeps the signed answer, and a restarted node repeated it byte for byte. While a node key waits, the ledger takes only that key's answer. So the member never
answered, and the node never said `close`, since it waits for its own answer first. If some later change to the members made it drop that answer, the epoch closed with the member absent.

**Fix.** A repeated answer offers the same voting key, and is signed with the node key that the node has now. With an unchanged key the bytes are the same.

**Tests.** `new_node_keys::a_validator_that_answered_with_its_old_node_key_answers_again_with_the_new`, and the strategy `answer-with-an-old-node-key.toml`. Both fail without the fix.

**Cost.** One signature after a restart. No format changes.
