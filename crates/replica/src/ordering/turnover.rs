//! How many bytes honest leaders have been seen to commit in a turn, which is the only thing that raises a view's budget.
//!
//! The figure is the most that leaders with a blocking set of stake each committed in their latest turns. One of those is honest,
//! so Byzantine leaders alone cannot raise it. It is read from the committed chain, so validators that have followed that agree.

use std::collections::BTreeMap;

use epochal_protocol::{Committee, Epoch, Header, MemberId, Time, View};

use super::stay::TENURE;
use crate::quantile::ByStake;

/// What each leader committed in its latest turn. It is kept by member, and outlasts a close.
#[derive(Debug, Default)]
pub(super) struct Turnover {
    committed: BTreeMap<MemberId, usize>,
    /// The view of the last committed block, its leader, and its bytes so far.
    present: Option<((Epoch, View), MemberId, usize)>,
    /// When that turn's latest stretch began, and its bytes so far.
    stretch: (Time, usize),
    /// The figure after each of the latest turns, newest first.
    figures: [usize; 3],
}

impl Turnover {
    /// Takes the next committed block. A turn that a close has cut short says nothing of the load, and is not counted.
    ///
    /// If the leader `stays`, its turn counts as the fullest stretch of it that is as long as a [`TENURE`].
    pub fn on_committed(&mut self, committee: &Committee, header: &Header, stays: bool) {
        let turn = (header.epoch, header.view);
        if let Some(((epoch, _), leader, bytes)) = self.present.take_if(|(present, ..)| *present != turn)
            && epoch == header.epoch
        {
            self.committed.insert(leader, bytes);
            self.figures.rotate_right(1);
            self.figures[0] = self.of_a_blocking_set(committee);
        }
        let leader = committee[committee.leader(header.view)].member;
        if self.present.is_none() || (stays && header.time - self.stretch.0 >= TENURE) {
            self.stretch = (header.time, 0);
        }
        self.stretch.1 += header.payload_len as usize;
        let (.., most) = self.present.get_or_insert((turn, leader, 0));
        *most = self.stretch.1.max(*most);
    }

    fn of_a_blocking_set(&self, committee: &Committee) -> usize {
        let turns = ByStake::of(committee, |seat| self.committed.get(&seat.member).copied());
        turns.reached_by(committee.blocking())
    }

    /// The figure by which a leader sizes its term.
    pub fn latest(&self) -> usize {
        self.figures[0]
    }

    /// The figure for voters, who may have seen two more turns committed than the leader had when its term began.
    pub fn highest_of_late(&self) -> usize {
        self.figures.into_iter().max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::Fixture;

    /// The figure after some rotations in which so many of ten equal seats commit two blocks of 1,000 bytes, and the others of 10.
    fn with_busy_leaders(busy: u16) -> usize {
        let (mut fixture, mut turnover) = (Fixture::with_stakes(&[1; 10]), Turnover::default());
        let header = fixture.block(1, fixture.tree.root(), &fixture.root_qc()).header().clone();
        for view in (2..200).map(|block| View(block / 2)) {
            let payload_len = if fixture.cx.committee.leader(view).0 < busy { 1000 } else { 10 };
            turnover.on_committed(
                &fixture.cx.committee,
                &Header { view, payload_len, ..header.clone() },
                false,
            );
        }
        turnover.highest_of_late()
    }

    #[test]
    fn it_takes_leaders_with_over_a_third_of_the_stake_to_raise_the_figure() {
        assert_eq!([3, 4].map(with_busy_leaders), [20, 2000]);
    }
}
