# 571. S24: a member was removed while its successor was kept out

It is what [137](137-no-stake-leaves-while-stake-is-missing.md) left of J1.

**How it showed.** An attacker had 30 of 100, and kept an honest member with 15 from three roll calls. The governors admitted a bank with 15 in its place, and removed it. That bank was kept out too, the removal was made,
and the attacker had 30 of 85.

**Cause.** A removal took the seat at once, as an eviction does. But nothing shows that an absent member is faulty.

**Fix.** A removed member is seated as an absent leaver is, so it goes only at a close at which no join or rise is unanswered. Its own does not count. The special case is gone from `seating.rs`.
A rekeying close, at which nothing can be missing, does not remove it.

**Tests.** `a_removal_waits_for_the_stake_that_was_to_replace_it`, in `ledger/tests/rules/absences.rs`, and [the search](573-a-search-of-the-seating-rules.md). The model `seating.rs` has the flaw, and both checkers refuse such a close.

**Cost.** Availability: a dead seat stays until an absent newcomer answers or is cancelled, and can save itself by answering meanwhile. Each Byzantine member with room under its ceiling can force one motion, as it can with leaves.
