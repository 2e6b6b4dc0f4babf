# 2520. No first answer on trust

**Problem.** [Two attempts](2431-a-second-attempt-at-n401.md) at [N401](bugs/N401-a-stolen-home-answers-the-roll-call.md) had the cosigner endorse each answer. Both bound a node key to whichever cosigner endorsed its first answer.
So a thief who answered first still won: after an upgrade, against a joiner or a standby, and after each replacement of a cosigner ([N501](bugs/N501-a-first-answer-is-taken-on-trust.md)). Their model hid this, since its thief could steal a key only once that was bound.

**The rule.** This is commit 5b254317 as protocol version 4, with another rule for learning a cosigner. The ledger takes the word only of someone who has more than a home: the genesis, the operator, or the sitting voting key, of which the cosigner has half.
A new node key takes the cosigner of the last, so a change of key in place needs no new step. In the model the thief now has every node key from the start.

| Option for a key with no known cosigner | Verdict |
|---|---|
| Trust the first answer, except at the move to version 4 | Not built. A standby's home is copied for months before its first answer. Also the close that moves to version 4 can write no mark, since nodes of 486dc0ef must reach its root |
| One list of cosigners for each member | Not built. It needs a second operation to remove one, and a lost site's cosigner stays good until someone remembers to |
| The admission and `RotateNodeKey` carry the cosigner | Not built. It changes two formats, and standbys' signed papers would have to be signed again |
| The sitting key may always introduce a cosigner | Not built. It would spare a disaster's survivors one step. But a thief who once had both halves could then overrule the operator at every roll call |
| **One request of the operator's, and an introduction only while the ledger knows no cosigner** | Chosen |

`NameCosigner` does not ask that the node key be the member's yet, since an operator's requests reach the log in any order. Each naming drops the other keys that are not in use, so a member has at most eleven.

**What it costs.** An answer grows by 97 bytes and one Ed25519 check. An introduction adds 176 bytes and one pairing, in one roll call. A transfer pays nothing.
A joiner, a standby and a new cosigner each need one request with the operator key. `validator enrol` sends the joiner's. It takes the key only from the profile's own node, since a status is not proved.
A bank that loses `keys/` between the move and its first answer needs that request too, where it otherwise needs no operator.

**What is left.** A thief still has the node key. He can displace the node's links, send `Close` or false claims of history in its name, and answer a peer's question falsely, until the key is replaced.
