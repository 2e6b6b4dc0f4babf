# 253. S4: commits stop if a third of the stake replaces its node keys in place at once

Open. It is what remains of [J5 and I5](146-a-seat-moves-with-its-answer.md).

**How it shows.** Two banks of five name new node keys, put them in `node.key` and restart, before a close has moved either seat. Nothing commits until one of them puts its old key back.

**Cause.** A node has one node key. With the new one it observes until a close moves its seat, and the others are no quorum for that close.

**What was considered.** None of these was built.

| Rule | What goes wrong |
|---|---|
| Refuse a new key while a third of the stake has one waiting | Byzantine members could leave keys waiting, and so keep a stolen one from being replaced |
| Keep the old key, and run with it until the close | A thief competes for its links, so the node may never get to answer |
| Let a waiting key speak for the seat | A second node, which lacks the voting key and may be behind, would count towards the quorum that a starting node asks |

The last would be sound if the node proved with the seat's voting key that it is the same one. That needs a new message, and a seat with two node keys throughout the replica.

**Test.** `two_of_five_replace_their_node_keys_in_place_at_once`, in `sim/tests/scenarios/new_node_keys.rs`, is expected to fail.
