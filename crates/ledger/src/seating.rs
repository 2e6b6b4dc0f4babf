//! Who sits in the next committee: a pure function of the seats, the frozen changes and the answers.

use epochal_protocol::Stake;

use crate::Wait;

/// A sitting member or a newcomer, at the end of a roll call.
#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    /// Zero for a newcomer.
    pub stake: Stake,
    /// The same as `stake` if it asked for nothing; zero to leave.
    pub wants: Stake,
    pub answered: bool,
    /// Evicted on evidence, or removed by the governors and still absent.
    pub expelled: bool,
    pub waited_for_newcomers: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Decision {
    /// Zero for no seat.
    pub stake: Stake,
    /// Why it did not get what it wants.
    pub waits_for: Option<Wait>,
}

/// One decision for each candidate. At least one of them must be sitting, and at least one will be.
pub fn seat(candidates: &[Candidate]) -> Vec<Decision> {
    let mut decisions: Vec<_> = candidates.iter().map(before_cuts).collect();
    if decisions.iter().all(|decision| decision.stake == Stake(0)) {
        // Everyone is expelled and no one can replace them. A committee in disgrace can still hand over.
        return candidates
            .iter()
            .zip(decisions)
            .map(|(c, decision)| Decision { stake: c.stake, ..decision })
            .collect();
    }

    let seats = || candidates.iter().zip(&decisions);
    let mut total = sum(seats().map(|(_, decision)| decision.stake));
    let mut unanswered = sum(seats().filter(|(c, _)| !c.answered).map(|(_, decision)| decision.stake));
    let newcomers_missing = newcomers_missing(candidates, &decisions);

    // Cuts by those who did not answer go first, since they make room for the others.
    let mut cuts: Vec<_> = candidates.iter().zip(&mut decisions).filter(|(c, _)| c.cuts()).collect();
    cuts.sort_by_key(|(candidate, _)| candidate.answered);
    for (candidate, decision) in cuts {
        let cut = u128::from(candidate.stake.0 - candidate.wants.0);
        decision.waits_for = if cut == total {
            Some(Wait::Successor)
        } else if newcomers_missing && !candidate.waited_for_newcomers {
            Some(Wait::AbsentNewcomers)
        } else if candidate.answered && 10 * unanswered > total - cut {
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
    fn cuts(&self) -> bool {
        !self.expelled && self.wants < self.stake
    }
}

/// Expulsions always apply. A join or a rise needs an answer.
fn before_cuts(candidate: &Candidate) -> Decision {
    let (stake, waits_for) = match candidate {
        Candidate { expelled: true, .. } => (Stake(0), None),
        Candidate { stake, wants, .. } if wants <= stake => (*stake, None),
        Candidate { answered: true, wants, .. } => (*wants, None),
        Candidate { stake, .. } => (*stake, Some(Wait::OwnAnswer)),
    };
    Decision { stake, waits_for }
}

/// Whether absent newcomers would have held over a twentieth, had they answered and every cut been made.
fn newcomers_missing(candidates: &[Candidate], before_cuts: &[Decision]) -> bool {
    let is_absent_newcomer = |c: &&Candidate| c.stake == Stake(0) && !c.answered && !c.expelled;
    let absent = sum(candidates.iter().filter(is_absent_newcomer).map(|candidate| candidate.wants));
    let rest = sum(candidates.iter().zip(before_cuts).map(|(c, decision)| decision.stake.min(c.wants)));
    20 * absent > rest + absent
}

fn sum(stakes: impl Iterator<Item = Stake>) -> u128 {
    stakes.map(|stake| u128::from(stake.0)).sum()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn candidate(stake: u64, wants: u64, answered: bool) -> Candidate {
        Candidate {
            stake: Stake(stake),
            wants: Stake(wants),
            answered,
            expelled: false,
            waited_for_newcomers: false,
        }
    }

    /// What the first candidate waits for.
    fn wait(candidates: &[Candidate]) -> Option<Wait> {
        seat(candidates)[0].waits_for
    }

    #[test]
    fn a_leave_may_bring_the_unanswered_share_to_a_tenth_and_no_higher() {
        let [leaver, absent] = [candidate(50, 0, true), candidate(10, 10, false)];
        assert_eq!(wait(&[leaver, absent, candidate(90, 90, true)]), None);
        assert_eq!(wait(&[leaver, absent, candidate(89, 89, true)]), Some(Wait::AbsentMembers));
    }

    #[test]
    fn a_leave_waits_once_for_newcomers_of_over_a_twentieth() {
        let [leaver, absent] = [candidate(50, 0, true), candidate(0, 5, false)];
        assert_eq!(wait(&[leaver, absent, candidate(95, 95, true)]), None);
        assert_eq!(wait(&[leaver, absent, candidate(94, 94, true)]), Some(Wait::AbsentNewcomers));
        assert_eq!(
            wait(&[Candidate { waited_for_newcomers: true, ..leaver }, absent, candidate(94, 94, true)]),
            None
        );
    }

    #[test]
    fn an_absent_leaver_goes_and_so_frees_the_others() {
        assert_eq!(wait(&[candidate(10, 0, true), candidate(10, 0, false), candidate(10, 10, true)]), None);
    }

    fn candidates() -> impl Strategy<Value = Vec<Candidate>> {
        let stake = || prop_oneof![3 => Just(0), 9 => 1..100u64, 1 => Just(u64::MAX)];
        let one = (
            stake(),
            prop::option::of(stake()),
            prop::bool::weighted(0.8),
            prop::bool::weighted(0.1),
            any::<bool>(),
        );
        let one = one.prop_map(|(stake, wants, answered, expelled, waited_for_newcomers)| Candidate {
            expelled,
            waited_for_newcomers,
            ..candidate(stake, wants.unwrap_or(stake), answered)
        });
        prop::collection::vec(one, 1..12)
            .prop_filter("one sits", |all| all.iter().any(|c| c.stake > Stake(0)))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(4096))]

        #[test]
        fn seating_keeps_its_promises(candidates in candidates()) {
            let decisions = seat(&candidates);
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
                prop_assert!(decision.stake >= c.stake || !c.answered || 10 * unanswered <= total);
                if candidates.iter().all(|c| c.answered) {
                    prop_assert!(matches!(decision.waits_for, None | Some(Wait::Successor)));
                }
            }
        }
    }
}
