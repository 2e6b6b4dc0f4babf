# T50. A validator that had seen a rival checkpoint could not return

**Found by** attacking the fix of [T41](../701-doubt-shut-out-honest-strangers.md). Journal 760 and 817 narrowed it.

**How it showed.** Retired keys showed a validator a rival to a close that it had passed. It went down before it heard a quorum, and a member was replaced. It never returned, so a bare quorum halted.

**Cause.** Every conflict made it wary, and a wary validator follows no checkpoint that less than a third of its committee names.

**Fix.** A conflict about a close that the node has passed makes it wary no longer, because there the rule guarded nothing:

- If it is on the true branch, the forgers chose to show their rival. They could have kept quiet, and so could already make any attack on a node that is not wary. The keys that they showed certify nothing ahead of it.
- If it is on the forged branch, the forgers chose its committee. They could already end its wariness by naming their own checkpoint.

It still keeps the evidence, refuses reads and keeps its retired keys until it is given a digest. A conflict that lies ahead makes it wary as before, which is T51.

Letting such wariness begin and then lapse would not do. Each lapse begins the three seconds of a hearing anew, and a forger is banned for only one. An earlier design, with checkpoints signed by node keys, was not needed.

**Tests.** `a_conflict_after_which_no_quorum_was_heard_does_not_halt_a_bare_quorum` passes unchanged. `a_forger_that_keeps_showing_its_old_rival_does_not_keep_a_validator_out` and
`a_validator_that_went_down_in_conflict_hears_an_honest_stranger_against_a_second_forgery` attack the fix. The models are `hearing/WarinessOutlastsTheDispute` and `hearing/OldRivalSilencesStrangers`.

**Cost.** Such a validator is as open to T1 as any other.
