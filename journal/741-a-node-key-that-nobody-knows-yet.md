# 741. Y10: a node key that nobody knows yet stalls a bare quorum

It costs time, and no answer is wrong. [801](801-a-key-that-a-block-names.md) has since fixed this case.

**How it showed.** [The adversary](740-what-the-adversary-had-not-drawn.md) kept one validator of five silent. The leader committed its own member's
`RotateNodeKey`, gave the receipt, and restarted with the new key before the others had heard of the commit. It voted again after 14.6 s.
[Promise P11](../docs/reference/promises.md) allows a stall of 10 s.

**Cause.** Its peers do not know the key, so it comes back as a stranger. Four waits then run one after another:

| Wait | Seconds |
|---|---|
| The peers find that they have no quorum, and begin to hear strangers | 5 |
| Its claim to [stand in](../docs/internals/protocol.md#a-stand-in) waits for a hearing, since the voting key may have been retired | 3.6 |
| After so long a stall the peers [ping their seats before they commit](592-a-sequel-after-a-stall.md) the request. No quorum answers, since the link is not the seat's until they have | 3 |
| Only now has it reports that make a quorum, and it [waits for the absent seat](349-a-wait-that-began-anew.md). This begins with the wait above | 3 more |

If the others have committed the request and it has not, the last two cost 9 s.

**No fix was tried.** Each wait but the first guards against retired keys or a roll-back, so running them together changes a rule of trust, and needs the models first.
An operator avoids it by restarting with the new key only once every running validator has committed the request. The search now does the same.

**Test.** `new_node_keys::a_node_key_that_no_peer_knows_yet_stalls_a_bare_quorum_for_under_ten_seconds`, which is expected to fail.
