//! Whether to go on believing the validators that say that they are quick.
//!
//! Timeouts follow the quickest quorum that is present. Byzantine validators can make up such a quorum and never vote, while
//! the honest quorum includes a slow validator. So once honest leaders keep failing, timeouts follow the slowest of all.
//!
//! That one may be Byzantine, and the failures may be due to an honest validator that is away. Timeouts must then be short
//! as soon as it is back. So failures count only against the seats that were present for them, and the slowest is heeded
//! only while every seat that is present is in doubt. A Byzantine seat can put that off, but only by coming under doubt itself.
//!
//! The slowest seat itself need not be in doubt. If it is the one that has returned, the timeouts that follow it are just what it needs.
//!
//! The validator that returns may have seen earlier failures, while another was away. So a return clears a seat's record.
//! Byzantine seats can come and go too, so it does that again only once the failures have lasted twice as long.

use std::collections::{BTreeMap, BTreeSet};

use epochal_protocol::{Committee, MemberId, Time};

/// A seat is in doubt after so many rounds. One that has just started may be catching up in three of them.
const IN_DOUBT: u32 = 4;
/// The doubt outlasts a few handovers, so that the longer timeouts also place requests.
const MOST_ROUNDS: u32 = 2 * IN_DOUBT;

/// Counts *rounds* of failures. One ends when leaders with a blocking set of stake have failed, and so an honest one has.
#[derive(Debug, Default)]
pub(crate) struct Doubts {
    /// The leaders that have failed in this round, and the seats that have been present at any time in it.
    failed: BTreeSet<MemberId>,
    witnesses: BTreeSet<MemberId>,
    /// Only a handover removes a seat. When our own links break every seat returns at once, and the failures have not ended.
    rounds: BTreeMap<MemberId, u32>,
    /// The seats that were present at the last look.
    present: BTreeSet<MemberId>,
    /// When `rounds` was last empty, and from when each seat's return clears its record again.
    began: Time,
    next_clearing: BTreeMap<MemberId, Time>,
}

impl Doubts {
    /// Notes the seats that are present now, and returns whether all of them but the slowest are in doubt.
    pub fn on_present(&mut self, seats: &[MemberId], slowest: Option<MemberId>, now: Time) -> bool {
        if self.rounds.is_empty() {
            self.began = now;
            self.next_clearing.clear();
        }
        let before = std::mem::replace(&mut self.present, seats.iter().copied().collect());
        for &seat in self.present.difference(&before) {
            if self.next_clearing.get(&seat).is_none_or(|&next| now > next) {
                self.rounds.entry(seat).and_modify(|rounds| *rounds = 0);
                self.next_clearing.insert(seat, now + (now - self.began));
            }
        }
        self.witnesses.extend(seats);
        let is_in_doubt = |seat| self.rounds.get(seat) >= Some(&IN_DOUBT);
        seats.iter().all(|seat| is_in_doubt(seat) || (Some(*seat) == slowest && seats.len() > 1))
    }

    /// The view of this leader has ended in a TC.
    pub fn on_failed(&mut self, committee: &Committee, leader: MemberId) {
        self.failed.insert(leader);
        if committee.weigh_members(self.failed.iter().copied()) >= committee.blocking() {
            self.failed.clear();
            for seat in std::mem::take(&mut self.witnesses) {
                let rounds = self.rounds.entry(seat).or_default();
                *rounds = MOST_ROUNDS.min(*rounds + 1);
            }
        }
    }

    /// A leader that may be honest has handed over, which undoes one round.
    pub fn on_handed_over(&mut self) {
        self.failed.clear();
        self.witnesses.clear();
        self.rounds.values_mut().for_each(|rounds| *rounds = rounds.saturating_sub(1));
        self.rounds.retain(|_, rounds| *rounds > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    /// These leaders, of four equal seats, fail while these seats are present. Returns whether those are then in doubt.
    fn fail(doubts: &mut Doubts, leaders: &[u32], present: &[u32]) -> bool {
        let committee = Fixture::new().cx.committee;
        let present = Vec::from_iter(present.iter().copied().map(MemberId));
        for &leader in leaders {
            doubts.on_present(&present, None, Time(0));
            doubts.on_failed(&committee, MemberId(leader));
        }
        doubts.on_present(&present, None, Time(0))
    }

    #[test]
    fn a_byzantine_leaders_failures_put_nobody_in_doubt() {
        assert!(!fail(&mut Doubts::default(), &[3; 100], &[1, 2, 3]));
    }

    #[test]
    fn a_seat_that_was_away_ends_the_doubt_until_it_too_has_seen_four_rounds() {
        let mut doubts = Doubts::default();
        assert!(fail(&mut doubts, &[0, 1].repeat(100), &[1, 2]));
        assert!(!fail(&mut doubts, &[0, 1].repeat(3), &[1, 2, 3]));
        assert!(fail(&mut doubts, &[0, 1], &[1, 2]), "leaving again does not renew its credit");
        assert!(fail(&mut doubts, &[], &[1, 2, 3]));
    }

    #[test]
    fn the_return_of_the_slowest_seat_does_not_end_the_doubt() {
        let mut doubts = Doubts::default();
        assert!(fail(&mut doubts, &[0, 1].repeat(100), &[1, 2]));
        let mut is_heeded =
            |slowest| doubts.on_present(&[1, 2, 3].map(MemberId), Some(MemberId(slowest)), Time(0));
        assert!(is_heeded(3) && !is_heeded(2));
    }

    #[test]
    fn a_seat_that_comes_and_goes_is_cleared_once_each_time_that_the_failures_have_doubled() {
        let (committee, mut doubts) = (Fixture::new().cx.committee, Doubts::default());
        let [without, with] =
            [&[1, 2][..], &[1, 2, 3]].map(|seats| Vec::from_iter(seats.iter().copied().map(MemberId)));
        let cleared_at = (0..100).filter(|&now| {
            for leader in [0, 1].repeat(4) {
                doubts.on_present(&with, None, Time(now));
                doubts.on_failed(&committee, MemberId(leader));
            }
            assert!(doubts.on_present(&without, None, Time(now)));
            !doubts.on_present(&with, None, Time(now))
        });
        assert_eq!(Vec::from_iter(cleared_at), [0, 1, 3, 7, 15, 31, 63]);
    }

    #[test]
    fn seats_that_all_come_and_go_together_are_cleared_once_each_time_that_the_failures_have_doubled() {
        let (committee, mut doubts) = (Fixture::new().cx.committee, Doubts::default());
        let all = [1, 2, 3].map(MemberId);
        let cleared_at = (0..100).filter(|&now| {
            for leader in [0, 1].repeat(4) {
                doubts.on_present(&all, None, Time(now));
                doubts.on_failed(&committee, MemberId(leader));
            }
            doubts.on_present(&[], None, Time(now));
            !doubts.on_present(&all, None, Time(now))
        });
        assert!(cleared_at.count() < 10);
    }

    #[test]
    fn five_handovers_end_any_doubt() {
        let mut doubts = Doubts::default();
        fail(&mut doubts, &[0, 1].repeat(100), &[1, 2, 3]);
        let after_each = [(); 5].map(|()| {
            doubts.on_handed_over();
            fail(&mut doubts, &[], &[1, 2, 3])
        });
        assert_eq!(after_each, [true, true, true, true, false]);
    }
}
