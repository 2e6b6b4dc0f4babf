# 2040. A second reading of what retired keys can do

**Problem.** [1521](1521-what-retired-keys-can-always-do.md) argues that T1, T51, T70 and T73 cannot be fixed. Someone who had not written it held it against each marked test and each row of the README.

**Both arguments are sound.** But each needs forgers with certain node keys, and a test's forgers may have fewer. So for each test we asked for its twin: an execution with the same inputs, in which the opposite act is right.

| Test | Its twin | Covered? |
|---|---|---|
| T1, `…however_long_it_hears_only_from_the_forgers` | The validator reaches one honest peer, which relays a true epoch | **No.** The proof needs node keys that make a quorum with the victim, and this forger has one of four |
| T1, `…as_soon_as_they_retire` | It loses all links but one, in mid-epoch | **No,** likewise |
| T1, `…with_the_node_keys_of_a_third` | Two honest seats name the truth, and a stranger shows a rival | Yes. They make a quorum with it, so waiting would halt a bare one |
| T51 | The leaver is honest, and the other peer forges | Yes. The two have equal stakes, and forgers can invent a newcomer as well |
| T70 | T72's test | Yes |
| T73 | All four seats name a forgery, and one of them, which T1 misled, is then given a digest | Yes, but only by forgers with a quorum's node keys, while the test's have one |

**T1's first two tests.** Their twins do not stop the network, so the proof does not force the fork. They stop one validator, which the documents promise will catch up from one peer
(`a_validator_that_can_reach_only_one_peer_catches_up_from_it`). That test and the first marked one give the victim the same kind of inputs, so no rule passes both. The rule that passes the marked one exists as the planted bug
`a_start_waits_for_a_blocking_stake_for_ever`. It would protect nobody: the same forger can show a checkpoint in place of a sequel, and one peer's word must do for that, or T50's bare quorum halts with no attacker at all.
So the proof extends to one node key, or none, by way of a committee that has been replaced. For the second test, [703](703-two-more-attempts-at-t1.md) has the failed attempt.

**T73.** An observer could go on once a quorum of node keys has named its checkpoint. That passes the test, and in the twin it serves forged balances with the proof of a fork in hand. A wrong answer is worse than a stop, so we did not build it.
It is a choice that the proof leaves open, and no impossibility.

**The rows.** Those of T1, T70 and T73 match the code. T51's left out that the two checkpoints may be for any close that the validator has yet to pass, and now says so.

**T50** was rightly called uncovered, but its fix was smaller than 1521 thought: [it deletes a case of a rule](bugs/T50-a-wary-validator-cannot-return.md).
