# 815. T1: the node keys of a third led a validator away from another third (narrowed, and open)

It is the idea that [703](703-two-more-attempts-at-t1.md) left unbuilt.

**How it showed.** One of seven validators had missed a close. Forgers with the retired voting keys and three node keys showed it their checkpoint, a moment before three honest validators showed it the true one. It followed theirs.

**Cause.** It followed the first checkpoint that over a third of its old committee had named.

**Fix.** After a start or a stall it follows at once only what a quorum, with itself, has named. Less than that waits for the three seconds of the hearing. If it is then in doubt, it follows what over a third has named,
and nothing if each of two checkpoints has that much. So where an honest third reaches it in time, no forger leads it away.

**What was built and dropped.** Both are planted bugs now.

- A quorum in place of a third, in doubt too. One message with the retired keys then keeps out a validator that has a third of its old committee there, which widens [T51](761-a-rival-halts-a-bare-quorum.md): `only_a_quorum_is_followed_in_conflict`.
- A quorum at every close. Byzantine signers that keep quiet then hold up, for three seconds, those whom they have kept a moment behind: `every_close_waits_for_a_quorum`. So a third still does for a validator that has learned of a commit in the last three seconds, and has been shown no rival by a peer.

**What remains.** Forgers with the node keys of a third still win if no honest third is there, or if they make a quorum with the validator, as two of four do. With the sides swapped, that is a true close which it must follow.

**Tests.** In `rival_checkpoints/`, `the_node_keys_of_a_third_do_not_lead_a_validator_away_from_another_third` fails without the fix. The three that follow it hold the cost down. The model is `spec/handover/src/naming.rs`.

**Cost.** A returning validator that can reach a third of its old committee, but no quorum, loses three seconds, and a stranger with retired keys can put it in doubt in that time. So may one that lags at a close which ends a stall.
With a third on each side it stays out until it is given a digest, even if the quorum needs it and the forgers came second. It keeps its ledger and its key, where the same forgers could have cost it both by coming first.
