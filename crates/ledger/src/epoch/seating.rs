//! Who sits in the next committee: a pure function of the seats, the frozen changes and the answers.
//!
//! The amount of a ceiling plays no part here. It is checked when a stake is asked for, so it cannot hold back a leave, a
//! cut or an eviction. `seating.rs` and `gains.rs` in `spec/handover/src` model these rules, and show what each one prevents.

use std::cmp::Reverse;

use epochal_protocol::{Epoch, Stake};

use crate::Wait;

/// Stake that is awaited since this epoch holds up no join or rise.
pub const NEVER: Epoch = Epoch(u64::MAX);

/// A sitting member or a newcomer, at the end of a roll call.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    /// Zero for a newcomer.
    pub stake: Stake,
    /// The same as `stake` if it asked for nothing; zero to leave, or if it is removed.
    pub wants: Stake,
    pub answered: bool,
    /// Evicted on evidence.
    pub expelled: bool,
    /// At how many closes its leave or cut has waited for absent members.
    pub waited_for_members: u32,
    /// The first roll call after its ceiling was set, or after a later recovery.
    pub ceiling_dates_from: Epoch,
    /// The first roll call that froze its join or rise.
    pub awaited_since: Epoch,
    /// Whether it has since asked for less. It may then have no seat, and want none.
    pub withdrew: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// Zero for no seat.
    pub stake: Stake,
    /// Why it did not get what it wants.
    pub waits_for: Option<Wait>,
}

/// One decision for each candidate. At least one of them must be sitting, and at least one will be.
///
/// A leave or a cut that has waited for absent members at `patience` closes is overdue.
pub fn seat(candidates: &[Candidate], patience: u32, spare: Stake) -> Vec<Decision> {
    let new_stake_missing = is_new_stake_missing(candidates, spare);
    let mut decisions: Vec<_> = candidates.iter().map(before_cuts).collect();
    if new_stake_missing && !are_gains_harmless(candidates, &decisions) {
        hold_back_gains(candidates, &mut decisions);
    }
    if decisions.iter().all(|decision| decision.stake == Stake(0)) {
        // Everyone is expelled and no one can replace them. Keep the seats, since an empty committee
        // could never hand over to a better one.
        return candidates
            .iter()
            .zip(decisions)
            .map(|(c, decision)| Decision { stake: c.stake, ..decision })
            .collect();
    }

    let seats = || candidates.iter().zip(&decisions);
    let mut total = sum(seats().map(|(_, decision)| decision.stake));
    let mut unanswered = sum(seats().filter(|(c, _)| !c.answered).map(|(_, decision)| decision.stake));

    // Cuts by those who did not answer go first, since they make room for the others. Then go those
    // that have waited longest, so that a recent one is judged with every overdue one already made.
    let mut cuts: Vec<_> = candidates.iter().zip(&mut decisions).filter(|(c, _)| c.cuts()).collect();
    cuts.sort_by_key(|(candidate, _)| (candidate.answered, Reverse(candidate.waited_for_members)));
    for (candidate, decision) in cuts {
        let cut = u128::from(candidate.stake.0 - candidate.wants.0);
        // Members that take turns to be absent are never absent for long enough to be removed. So an overdue
        // change no longer waits for nine tenths of the stake, but only for a quorum.
        let too_many_absent = if candidate.waited_for_members < patience {
            10 * unanswered > total - cut
        } else {
            3 * unanswered >= total - cut
        };
        decision.waits_for = if cut == total {
            Some(Wait::Successor)
        } else if new_stake_missing {
            Some(Wait::AbsentNewcomers)
        } else if candidate.answered && too_many_absent {
            Some(Wait::AbsentMembers)
        } else {
            decision.stake = candidate.wants;
            total -= cut;
            unanswered -= if candidate.answered { 0 } else { cut };
            None
        };
    }
    decisions
}

impl Candidate {
    fn gains(&self) -> bool {
        !self.expelled && self.wants > self.stake
    }

    fn cuts(&self) -> bool {
        !self.expelled && self.wants < self.stake
    }
}

/// The decision before leaves and cuts are considered. An expulsion always applies, and a join or a rise
/// applies only if the member answered.
fn before_cuts(candidate: &Candidate) -> Decision {
    let (stake, waits_for) = match candidate {
        Candidate { expelled: true, .. } => (Stake(0), None),
        Candidate { stake, wants, .. } if wants <= stake => (*stake, None),
        Candidate { answered: true, wants, .. } => (*wants, None),
        Candidate { stake, .. } => (*stake, Some(Wait::OwnAnswer)),
    };
    Decision { stake, waits_for }
}

/// Whether Byzantine members with under a third of the stake would stay under it, even if all the gains were theirs.
///
/// They can have no more seats than the smallest that stay under a third, and so no more stake than as many of the largest.
fn are_gains_harmless(candidates: &[Candidate], decisions: &[Decision]) -> bool {
    let mut stakes: Vec<_> = candidates.iter().map(|c| c.stake).filter(|&stake| stake > Stake(0)).collect();
    stakes.sort();
    let (sitting, mut smallest) = (sum(stakes.iter().copied()), 0);
    let is_minority = |stake: &&Stake| {
        smallest += u128::from(stake.0);
        3 * smallest < sitting
    };
    let seats = stakes.iter().take_while(is_minority).count();
    let gains =
        candidates.iter().zip(decisions).map(|(c, next)| Stake(next.stake.0.saturating_sub(c.stake.0)));
    3 * sum(stakes.into_iter().rev().take(seats).chain(gains)) < sum(decisions.iter().map(|next| next.stake))
}

/// Puts off each join or rise whose ceiling may count on stake that is missing.
///
/// The governors may have raised a ceiling only because other stake was coming, and Byzantine members that kept that stake
/// out could pass a third. It is the stake that had been asked for by the next roll call. Later requests hold nothing back,
/// or Byzantine members could keep a bank out by asking and staying away in turn.
///
/// A member may have withdrawn such a request because another was coming in its place. So that stake is missing for as long as
/// any is. It gains no hold by that, since it could have stayed away instead.
fn hold_back_gains(candidates: &[Candidate], decisions: &mut [Decision]) {
    let mut gains: Vec<_> = candidates.iter().zip(decisions).filter(|(c, _)| c.gains()).collect();
    // A gain that is put off is missing too, so the newest ceilings, which wait for most, are judged first.
    gains.sort_by_key(|(candidate, _)| (candidate.answered, Reverse(candidate.ceiling_dates_from)));
    let withdrawn = candidates.iter().filter(|c| c.withdrew);
    let mut missing_since = withdrawn.map(|c| c.awaited_since).min().unwrap_or(NEVER);
    for (candidate, decision) in gains {
        if candidate.answered && missing_since <= candidate.ceiling_dates_from {
            *decision = Decision { stake: candidate.stake, waits_for: Some(Wait::AbsentNewcomers) };
        }
        if decision.waits_for.is_some() {
            missing_since = missing_since.min(candidate.awaited_since);
        }
    }
}

/// The date of the newest ceiling under which a join or a rise is made.
///
/// Stake on which that ceiling may count can still be missing, if the gains were harmless. They were so only while no other
/// ceiling was used, so from then on every ceiling counts on that stake.
pub fn newest_ceiling_used(candidates: &[Candidate], decisions: &[Decision]) -> Option<Epoch> {
    let gains = candidates.iter().zip(decisions).filter(|(c, decision)| decision.stake > c.stake);
    gains.map(|(candidate, _)| candidate.ceiling_dates_from).max()
}

/// Whether the joins and rises that went unanswered come to more than the `spare` stake. They may have been meant to
/// replace a leaver, whose leave would then raise the Byzantine share.
///
/// Byzantine members may hold just under a third, and whoever delays messages decides who is absent. So the ledger cannot
/// make any allowance by itself: no amount is too small, no wait too long and no absent leaver exempt.
pub fn is_new_stake_missing(candidates: &[Candidate], spare: Stake) -> bool {
    let absent = candidates.iter().filter(|c| !c.expelled && !c.answered && c.wants > c.stake);
    sum(absent.map(|c| Stake(c.wants.0 - c.stake.0))) > u128::from(spare.0)
}

fn sum(stakes: impl Iterator<Item = Stake>) -> u128 {
    stakes.map(|stake| u128::from(stake.0)).sum()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const PATIENCE: u32 = 2;

    fn candidate(stake: u64, wants: u64, answered: bool) -> Candidate {
        Candidate {
            stake: Stake(stake),
            wants: Stake(wants),
            answered,
            expelled: false,
            waited_for_members: 0,
            ceiling_dates_from: Epoch(0),
            awaited_since: Epoch(1),
            withdrew: false,
        }
    }

    /// What the first candidate waits for.
    fn wait(candidates: &[Candidate]) -> Option<Wait> {
        seat(candidates, PATIENCE, Stake(0))[0].waits_for
    }

    #[test]
    fn a_leave_may_bring_the_unanswered_share_to_a_tenth_and_no_higher() {
        let [leaver, absent] = [candidate(50, 0, true), candidate(10, 10, false)];
        assert_eq!(wait(&[leaver, absent, candidate(90, 90, true)]), None);
        assert_eq!(wait(&[leaver, absent, candidate(89, 89, true)]), Some(Wait::AbsentMembers));
    }

    #[test]
    fn a_leave_waits_for_any_absent_newcomer_however_long_it_has_waited() {
        let others = [candidate(0, 1, false), candidate(1000, 1000, true)];
        let overdue = Candidate { waited_for_members: PATIENCE, ..candidate(50, 0, true) };
        for leaver in [candidate(50, 0, true), candidate(50, 49, true), candidate(50, 0, false), overdue] {
            assert_eq!(wait(&[leaver, others[0], others[1]]), Some(Wait::AbsentNewcomers));
            assert_eq!(wait(&[leaver, candidate(0, 1, true), others[1]]), None);
        }
    }

    #[test]
    fn an_unanswered_rise_counts_as_a_newcomer_unless_its_member_is_expelled() {
        let [leaver, absent, rest] =
            [candidate(50, 0, true), candidate(3, 4, false), candidate(92, 92, true)];
        assert_eq!(wait(&[leaver, absent, rest]), Some(Wait::AbsentNewcomers));
        assert_eq!(wait(&[leaver, Candidate { expelled: true, ..absent }, rest]), None);
    }

    #[test]
    fn absentees_hold_up_nothing_while_together_they_are_within_the_spare_stake() {
        let all = [
            candidate(9, 0, true),
            join(1, 1, true),
            join(1, 1, false),
            candidate(1, 6, false),
            candidate(10, 10, true),
        ];
        let waits =
            |spare| Vec::from_iter(seat(&all, PATIENCE, Stake(spare)).iter().take(3).map(|it| it.waits_for));
        assert_eq!(waits(15), [None, None, Some(Wait::OwnAnswer)]);
        assert_eq!(waits(14), [Wait::AbsentNewcomers, Wait::AbsentNewcomers, Wait::OwnAnswer].map(Some));
    }

    #[test]
    fn an_overdue_leave_needs_only_a_quorum_that_answered() {
        let leaver = |waited_for_members| Candidate { waited_for_members, ..candidate(50, 0, true) };
        let wait =
            |leaver, present| wait(&[leaver, candidate(10, 10, false), candidate(present, present, true)]);
        assert_eq!(wait(leaver(PATIENCE - 1), 21), Some(Wait::AbsentMembers));
        assert_eq!(wait(leaver(PATIENCE), 21), None);
        assert_eq!(wait(leaver(PATIENCE), 20), Some(Wait::AbsentMembers));
    }

    #[test]
    fn a_recent_leave_does_not_take_the_room_of_an_overdue_one() {
        let overdue = Candidate { waited_for_members: PATIENCE, ..candidate(80, 0, true) };
        let all = [candidate(20, 0, true), overdue, candidate(10, 10, false), candidate(10, 10, true)];
        let waits: Vec<_> =
            seat(&all, PATIENCE, Stake(0)).iter().map(|decision| decision.waits_for).collect();
        assert_eq!(waits[..2], [Some(Wait::AbsentMembers), None]);
    }

    #[test]
    fn an_absent_leaver_goes_and_so_frees_the_others() {
        assert_eq!(wait(&[candidate(10, 0, true), candidate(10, 0, false), candidate(10, 10, true)]), None);
    }

    fn join(ceiling_dates_from: u64, awaited_since: u64, answered: bool) -> Candidate {
        let (ceiling_dates_from, awaited_since) = (Epoch(ceiling_dates_from), Epoch(awaited_since));
        Candidate { ceiling_dates_from, awaited_since, ..candidate(0, 10, answered) }
    }

    #[test]
    fn a_gain_waits_only_for_stake_that_was_asked_for_by_the_first_roll_call_of_its_ceiling() {
        let wait = |other| wait(&[join(5, 9, true), other, candidate(10, 10, true)]);
        assert_eq!(wait(join(0, 5, false)), Some(Wait::AbsentNewcomers));
        assert_eq!(wait(join(0, 6, false)), None);
        assert_eq!(wait(join(0, 5, true)), None);
        assert_eq!(wait(Candidate { expelled: true, ..join(0, 5, false) }), None);
    }

    #[test]
    fn a_gain_waits_for_one_that_waits() {
        let all = [join(5, 5, true), join(7, 5, true), join(7, 7, false), candidate(10, 10, true)];
        assert_eq!(wait(&all), Some(Wait::AbsentNewcomers));
    }

    #[test]
    fn a_gain_does_not_wait_if_it_could_give_no_minority_a_third() {
        let wait = |stake| {
            wait(&[&[join(1, 1, true), join(1, 1, false)][..], &[candidate(stake, stake, true); 4]].concat())
        };
        assert_eq!([21, 20].map(wait), [None, Some(Wait::AbsentNewcomers)]);
    }

    fn candidates() -> impl Strategy<Value = Vec<Candidate>> {
        let stake = || prop_oneof![3 => Just(0), 9 => 1..100u64, 1 => Just(u64::MAX)];
        let one = (
            stake(),
            prop::option::of(stake()),
            prop::bool::weighted(0.8),
            prop::bool::weighted(0.1),
            0..=PATIENCE,
        );
        let one = one.prop_map(|(stake, wants, answered, expelled, waited_for_members)| Candidate {
            waited_for_members,
            expelled,
            ..candidate(stake, wants.unwrap_or(stake), answered)
        });
        prop::collection::vec(one, 1..12)
            .prop_filter("one sits", |all| all.iter().any(|c| c.stake > Stake(0)))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]

        /// The Byzantine members ask for nothing, and choose who is absent from each of several roll calls.
        #[test]
        fn absences_take_the_byzantine_share_no_higher_than_it_was_or_than_was_asked_for(
            byzantine in 1..100u64,
            honest in prop::collection::vec((prop_oneof![Just(0), 1..100u64], prop_oneof![Just(0), 1..100u64]), 1..8),
            absences in prop::collection::vec(any::<u8>(), 1..12),
            spare in prop_oneof![Just(0), 1..100u64],
        ) {
            let first = std::iter::once((byzantine, byzantine)).chain(honest);
            let mut members: Vec<_> = first.map(|(stake, wants)| candidate(stake, wants, true)).collect();
            let asked = sum(members.iter().map(|c| c.wants));
            let least = sum(members.iter().map(|c| c.stake)).min(asked.saturating_sub(spare.into()));
            for absent in absences {
                for (index, member) in members.iter_mut().enumerate() {
                    member.answered = absent >> index & 1 == 0;
                }
                let decisions = seat(&members, PATIENCE, Stake(spare));
                for (member, decision) in members.iter_mut().zip(decisions) {
                    member.stake = decision.stake;
                    member.waited_for_members += u32::from(decision.waits_for == Some(Wait::AbsentMembers));
                }
                prop_assert!(sum(members.iter().map(|c| c.stake)) >= least);
            }
        }

        /// All the ceilings are new, and any set of members may be the Byzantine one.
        #[test]
        fn while_stake_is_missing_no_minority_reaches_a_third(
            sitting in prop::collection::vec((20..24u64, prop_oneof![4 => Just(0), 1 => 1..9u64]), 1..8),
            joins in prop::collection::vec(1..15u64, 0..3),
        ) {
            let wishes = sitting.into_iter().chain(joins.into_iter().map(|stake| (0, stake)));
            let new = |(stake, more)| Candidate { ceiling_dates_from: Epoch(1), ..candidate(stake, stake + more, true) };
            let all: Vec<_> = wishes.map(new).chain([join(1, 1, false)]).collect();
            let before: Vec<_> = all.iter().map(|c| c.stake).collect();
            let after: Vec<_> = seat(&all, PATIENCE, Stake(0)).iter().map(|decision| decision.stake).collect();
            for set in 0..1u32 << all.len() {
                let is_minority = |stakes: &[Stake]| {
                    let theirs = (0..stakes.len()).filter(|m| set >> m & 1 == 1).map(|m| stakes[m]);
                    3 * sum(theirs) < sum(stakes.iter().copied())
                };
                prop_assert!(!is_minority(&before) || is_minority(&after));
            }
        }

        #[test]
        fn seating_keeps_its_promises(candidates in candidates()) {
            let decisions = seat(&candidates, PATIENCE, Stake(0));
            let seats = || candidates.iter().zip(&decisions);
            let total = sum(seats().map(|(_, decision)| decision.stake));
            let unanswered = sum(seats().filter(|(c, _)| !c.answered).map(|(_, decision)| decision.stake));
            let has_successor = seats().any(|(c, decision)| !c.expelled && decision.stake > Stake(0));
            prop_assert!(total > 0);
            for (c, decision) in seats() {
                if c.expelled {
                    prop_assert_eq!(decision.stake, if has_successor { Stake(0) } else { c.stake });
                    continue;
                }
                prop_assert_eq!(decision.stake, if decision.waits_for.is_some() { c.stake } else { c.wants });
                prop_assert!(c.wants <= c.stake || c.answered == decision.waits_for.is_none());
                let is_overdue = c.waited_for_members >= PATIENCE;
                if c.answered && decision.stake < c.stake {
                    prop_assert!(total - unanswered > 2 * total / 3);
                    prop_assert!(is_overdue || 10 * unanswered <= total);
                }
                if is_overdue && decision.waits_for == Some(Wait::AbsentMembers) {
                    let after = total - u128::from(c.stake.0 - c.wants.0).min(total);
                    prop_assert!(after.saturating_sub(unanswered) <= 2 * after / 3);
                }
                if candidates.iter().all(|c| c.answered) {
                    prop_assert!(matches!(decision.waits_for, None | Some(Wait::Successor)));
                }
            }
        }
    }
}
