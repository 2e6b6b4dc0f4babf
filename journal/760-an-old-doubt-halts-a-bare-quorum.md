# 760. T50: an old doubt halts a bare quorum (fixed in part)

It was found by attacking the fix of [T41](701-doubt-shut-out-honest-strangers.md), which caused it.

**How it showed.** Retired keys put a validator in doubt with one message. It followed the true history, and signed the next close, but was given no digest.
Later it was down while one of four members was replaced, or replaced its node key. Another validator then died, with under a third of the stake. The one in doubt returned, and nothing committed again. No forger was there by then.

**Cause.** In doubt it waits without limit for the seats to name a checkpoint, and it knows the seats only as they were when it went down. Too few of those are left, and it can learn of the others only by following what it waits for.
That lasted until a digest, however many closes the validator had signed since.

**Fix.** The doubt *lapses* when the validator takes a close that it has signed. It then hears strangers, and waits as any other validator does. It still shows `TROUBLE`, refuses reads and keeps its retired keys, until it is given a digest.
Time still ends a wait only if strangers could be heard in it, which is what T41 needs:

- The waits that are running begin anew at the lapse.
- Another conflict renews the doubt, and is saved as the first was.
- So does reaching the epoch that the conflict is about.

**What was rejected.** Letting time end those waits in doubt brings T41 back, which was worse. The conflict's own epoch cannot say when the doubt began, since a forger [chooses it](700-a-forger-that-contradicts-itself.md).
Hearing strangers in doubt is not enough, since a forger ends their hearing each time that it contradicts itself: that is the model's `SecondConflictIsIgnored`.

**What remains.** A validator that goes down before it has signed a close can still halt a bare quorum in the same way. It loses nothing, and goes on once it is given [a digest](../docs/operate/runbooks.md#a-conflict).
The doubt could lapse sooner, once a quorum has named the validator's checkpoint afresh. [817](817-a-quorum-ends-a-doubt.md) has since built that. It still leaves one that meets the forger as it returns, like [T51](761-a-rival-halts-a-bare-quorum.md).

**Tests.** In `rival_checkpoints/`, `an_old_conflict_does_not_halt_a_bare_quorum_after_a_member_is_replaced`, `an_old_conflict_does_not_halt_a_bare_quorum_after_a_node_key_is_replaced` and `a_conflict_shuts_reads_and_is_shown_to_the_operator_after_wariness_has_lapsed` fail without the fix.
`after_wariness_lapses_an_honest_stranger_keeps_a_validator_from_a_forgery` and the two that follow it attack the fix. `a_conflict_since_the_last_signed_close_does_not_halt_a_bare_quorum` was expected to fail until 817.
The models are `hearing/WarinessOutlastsAClose`, `hearing/LapseKeepsTheWaits` and `hearing/SecondConflictIsIgnored`.

**Cost.** After a lapse the validator is as open to [T1](260-a-rival-that-comes-first.md) as one that never met a forger. A second conflict replaces the evidence of one that has lapsed.
The saved trust has a new tag for a lapsed doubt. Older files are read as before, but an older build cannot read one with that tag.
