# 251. S2: a Byzantine join is taken while an honest one is kept out

Open. It is what remains of [J1](137-no-stake-leaves-while-stake-is-missing.md).

**How it shows.** Attackers have 30 of 100. The governors admit one more of theirs with 15, and an honest bank with 50, which would leave them 27%. The honest bank is kept from the
roll call, the other is seated, and they have 45 of 115. A rise does as well as a join.

**Cause.** A close makes each join and rise that was answered, whichever others were not.

**Why no seating rule cures it.** The ledger sees two newcomers, of which one answered. If it seats that one, the log above is possible. If it does not, then the same log with the roles
swapped has a Byzantine newcomer keep a healthy bank out, by staying away. Holding back only rises does not help: the attackers would join, while honest rises waited.

Leaves have the same dilemma, since a newcomer that is kept out looks like one that stays away. There the rule prefers safety, and a leaver depends on the governors' `CancelJoin`. It could do so
here too, at the price that one absent member would block every join, those that repair a committee after a disaster among them. The ceilings already bound this gain, and nothing bounded that of leaves.

**What bounds it.** The attackers get no more than their ceilings, which they could as well have taken a close earlier. So the bound holds if the governors count only stake that is seated when they set a ceiling, as the
runbook now says. The attackers must also own the victim's links, or [outrun it](250-a-newcomer-is-kept-far-behind.md).

**Test.** `an_attackers_join_is_not_taken_while_an_honest_one_is_kept_out`, in `sim/tests/scenarios/blinded_newcomers.rs`, is expected to fail.
