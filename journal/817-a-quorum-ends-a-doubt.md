# 817. T50: a doubt lasted until a close, although a quorum had vouched for the validator (narrowed, and open)

It is what [760](760-an-old-doubt-halts-a-bare-quorum.md) left.

**How it showed.** Retired keys put a voting validator in doubt. Later in that epoch it went down, a member was replaced, and another died. It could not return, and nothing committed again.

**Cause.** The doubt lapsed only at a close that the validator had signed, which may be a day away.

**Fix.** In doubt it pings every seat. The doubt also lapses once a quorum, with itself, has answered since the conflict or the start, and names its checkpoint. That takes under a second.
It does not lapse while a certified checkpoint waits, or if the conflict is about the end of the present epoch. As at a close, its waits begin anew and another conflict renews the doubt, so time still ends no wait in which strangers were refused ([T41](701-doubt-shut-out-honest-strangers.md)).
It still shows `TROUBLE`, refuses reads and keeps its retired keys, until it is given a digest.

**What remains.** A validator that hears no quorum between the conflict and going down, or that meets the forger again as it returns. It then has too few seats to go by, as in [T51](761-a-rival-halts-a-bare-quorum.md).
`a_conflict_after_which_no_quorum_was_heard_does_not_halt_a_bare_quorum` is expected to fail.

**Tests.** In `rival_checkpoints/`, `a_conflict_since_the_last_signed_close_does_not_halt_a_bare_quorum` was expected to fail, and passes unchanged. `less_than_a_quorum_ends_no_wariness` attacks the fix, and the three attacks on the first lapse now run against this one too.
`a_digest_ends_the_halt_of_a_bare_quorum_whose_validator_went_down_wary` has moved to the halt that remains. The models are `hearing/WarinessOutlastsAQuorum` and `hearing/OnePeerEndsWariness`.

**Cost.** The validator is as open to [T1](260-a-rival-that-comes-first.md) as any other from then on, and not only from the next close. Each lapse saves its trust once.
