# 253. S4: commits stopped if a third of the stake replaced its node keys in place at once

It is what remained of [J5 and I5](146-a-seat-moves-with-its-answer.md).

**How it showed.** Two banks of five named new node keys, put them in `node.key` and restarted, before a close had moved either seat. Nothing committed until one of them put its old key back.

**Cause.** A node has one node key. With the new one it observed until a close moved its seat, and the others were no quorum for that close.

**Fix.** A node whose key waits, and that has the seat's voting key, [stands in](../docs/internals/protocol.md#a-stand-in) for the seat. It says so, and its peers take its link for the seat's. One part, `peers/stand_ins.rs`, renames
peers as events come in and messages go out, so the rest of the replica still knows one key for each seat. The ledger takes the member's `Close` and its claims from either key.

| Other rule | What goes wrong |
|---|---|
| Refuse a new key while a third of the stake has one waiting | Byzantine members could leave keys waiting, and so keep a stolen one from being replaced |
| Keep the old key, and run with it until the close | A thief competes for its links, so the node may never get to answer |
| Let any waiting key speak for the seat | A second node, which lacks the voting key and may be behind, would count towards the quorum that a starting node asks |

**Tests.** In `sim/tests/scenarios/new_node_keys.rs`, `two_of_five_replace_their_node_keys_in_place_at_once` and the four after it: every bank at once, one of a bare quorum, a node that was off when its key was
named, and thieves that run the old keys. The simulator's seeds now replace keys in place too.

**Cost.** The message `StandIn`. A second node that is given a copy of `keys/` and the waiting key now votes beside the first, as a copy of the whole home always did. The new key must be on the log before the restart,
since peers admit no other.
