//! How many bytes of payloads one view may add to the chain.
//!
//! Byzantine leaders can keep their blocks from a validator, and crowd the servers from which it fetches them. If they
//! also give honest leaders no votes, those fail until it has caught up, which is never while their own turns add more
//! than it is served. So the budget halves with each failed view, and grows back with each step-down.
//!
//! Every Byzantine seat can ask for the same blocks as that validator, and a server cannot tell them from it. So the budget of
//! a large committee is smaller to begin with, and follows the load only as far as twice the [`Turnover`].
//!
//! Byzantine leaders have under a third of the views. They can neither shrink the budget for long by failing their own,
//! nor keep it large by stepping down while honest leaders fail. It never falls to nothing: if honest leaders proposed only
//! empty blocks, attackers could help those through, and so have the budget restored without any request being placed.
//!
//! A leader that stays *earns* more, as in TCP's slow start: each byte that is committed makes room for two, until the largest budget of a
//! view is in flight. An objection [stops that](super::stay::Stay::earns), so a validator that is kept behind has the bound of one view from
//! then on.

use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, MAX_REQUEST_BYTES, MAX_VIEW_BYTES};
use epochal_protocol::{Header, Height, View};

use super::turnover::Turnover;
use crate::context::Context;
use crate::limits::CARRIED_BYTES;

/// What a failed view adds to the strain, and what a step-down takes off. The strain rises while over 60% of views fail.
const FAILURE: u32 = 2;
const STEP_DOWN: u32 = 3;
/// The strain of a few leaders that are down, which shrinks nothing.
const TOLERATED: u32 = 4 * FAILURE;
/// What it may take to send one view's payloads to every seat. One server does that in about a minute.
const FOR_ALL_SEATS: usize = 1 << 30;
/// Without strain, there is room for the payloads that missed a close, however many seats there are.
const LEAST_UNSTRAINED: usize = CARRIED_BYTES + MAX_PAYLOAD_BYTES;
/// The least that voters allow.
const LEAST: usize = 256 << 10;
const MAX_HALVINGS: u32 = (MAX_VIEW_BYTES / LEAST).ilog2();
/// How far a block can exceed what it should hold: by its last request, and by the answers and accusations that follow.
const OVERSHOOT: usize = 2 * MAX_REQUEST_BYTES;

/// The budget, as the certificates that opened the recent views give it. Validators that saw the same ones agree on it.
#[derive(Debug)]
pub(crate) struct ViewBudget {
    /// What the size of the committee allows, whatever the load.
    base: usize,
    turnover: Turnover,
    strain: u32,
    /// The bytes of the present view that have earned more, and the last height that may, once objections have stopped that.
    earned: usize,
    earns_through: Option<Height>,
}

/// What a leader's own term may hold.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct TermBudget {
    pub term: usize,
    /// What one of its blocks should hold.
    pub block: usize,
}

impl TermBudget {
    fn of(term: usize) -> Self {
        Self { term, block: (term / 4).min(MAX_PAYLOAD_BYTES) }
    }

    /// The budget once so many bytes have `earned` more.
    pub fn with(self, earned: usize) -> Self {
        if earned == 0 {
            return self;
        }
        let beyond = Self::of((self.term + earned).min(MAX_VIEW_BYTES - OVERSHOOT));
        Self { term: earned + beyond.term, ..beyond }
    }
}

impl ViewBudget {
    pub fn new(seats: usize) -> Self {
        let base = (FOR_ALL_SEATS / seats).clamp(LEAST_UNSTRAINED, MAX_VIEW_BYTES);
        Self { base, turnover: Turnover::default(), strain: 0, earned: 0, earns_through: None }
    }

    /// The load goes on through a close, so the turnover is kept.
    pub fn begin_epoch(&mut self, seats: usize) {
        *self = Self { turnover: std::mem::take(&mut self.turnover), ..Self::new(seats) };
    }

    /// Takes the next committed block, while this node is in `view`.
    pub fn on_committed(&mut self, cx: &Context, header: &Header, view: View) {
        let stays = !cx.full_term.is_zero();
        self.turnover.on_committed(&cx.committee, header, stays);
        if stays && header.view == view && self.earns_through.is_none_or(|last| header.height <= last) {
            self.earned += header.payload_len as usize;
        }
    }

    pub fn on_view(&mut self) {
        (self.earned, self.earns_through) = (0, None);
    }

    pub fn is_earning(&self) -> bool {
        self.earns_through.is_none()
    }

    pub fn stop_earning_above(&mut self, height: Height) {
        self.earns_through = Some(height);
    }

    /// A TC has ended a view. Voters that have restarted know of no turnover, and may be why views fail. So all forget it
    /// before the strain begins to tell, and then agree again.
    pub fn on_failed(&mut self) {
        self.strain = (self.strain + FAILURE).min(TOLERATED + MAX_HALVINGS * FAILURE);
        if self.strain >= TOLERATED {
            self.turnover = Turnover::default();
        }
    }

    /// A `last` QC has ended a view, or a calm view has been renewed.
    pub fn on_stepped_down(&mut self) {
        self.strain = self.strain.saturating_sub(STEP_DOWN);
    }

    /// We vote for no block that takes its view beyond this.
    pub fn for_votes(&self) -> usize {
        self.earned
            + (self.given(self.turnover.highest_of_late(), self.strain) + self.earned).min(MAX_VIEW_BYTES)
    }

    /// What our own term may hold. It allows for voters that have counted one more failure.
    pub fn for_term(&self) -> TermBudget {
        TermBudget::of(self.given(self.turnover.latest(), self.strain + FAILURE) - OVERSHOOT)
    }

    fn given(&self, turnover: usize, strain: u32) -> usize {
        let unstrained = (2 * turnover).clamp(self.base, MAX_VIEW_BYTES);
        (unstrained >> (strain.saturating_sub(TOLERATED) / FAILURE)).max(LEAST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The budget after these views, of which `f` failed and the others ended in a step-down.
    fn after(views: &str) -> ViewBudget {
        let mut budget = ViewBudget::new(4);
        views
            .chars()
            .for_each(|view| if view == 'f' { budget.on_failed() } else { budget.on_stepped_down() });
        budget
    }

    #[test]
    fn a_third_of_the_leaders_can_neither_shrink_it_nor_keep_it_large() {
        assert_eq!(after(&"hhhhff".repeat(100)).for_term(), after("").for_term());
        assert_eq!(after(&"hff".repeat(100)).for_votes(), 256 << 10);
    }

    #[test]
    fn six_step_downs_restore_it_after_any_number_of_failures() {
        assert_eq!(after(&("f".repeat(10_000) + "hhhhhh")).for_term(), after("").for_term());
    }

    #[test]
    fn a_leader_stays_within_what_a_voter_allows_that_has_counted_one_more_failure() {
        for failures in 0..20 {
            let [leader, voter] = [failures, failures + 1].map(|failures| after(&"f".repeat(failures)));
            assert!(leader.for_term().term + OVERSHOOT <= voter.for_votes());
        }
    }

    #[test]
    fn full_terms_raise_a_large_committees_budget_which_outlasts_a_close_and_not_four_failures() {
        let (mut fixture, mut budget) = (crate::testing::Fixture::new(), ViewBudget::new(1024));
        let header = fixture.block(1, fixture.tree.root(), &fixture.root_qc()).header().clone();
        for view in (1..20).map(View) {
            let TermBudget { term, block } = budget.for_term();
            let payload_len = (term - block) as u32;
            budget.on_committed(&fixture.cx, &Header { view, payload_len, ..header.clone() }, view);
        }
        budget.begin_epoch(1024);
        let after_each_failure = [(); 4].map(|()| {
            budget.on_failed();
            budget.for_votes() >> 20
        });
        assert_eq!(after_each_failure, [32, 32, 32, 6]);
    }

    #[test]
    fn commits_earn_more_until_somebody_objects_and_a_leader_stays_within_what_voters_allow() {
        let (mut fixture, mut budget) = (crate::testing::Fixture::new(), after(&"f".repeat(20)));
        fixture.cx.full_term = std::time::Duration::from_secs(60);
        let header = fixture.block(1, fixture.tree.root(), &fixture.root_qc()).header().clone();
        let (first, mut committed) = (budget.for_term(), 0);
        budget.stop_earning_above(Height(12));
        for height in 1..20 {
            let payload_len = (first.with(committed).term - committed) as u32;
            budget.on_committed(
                &fixture.cx,
                &Header { height: Height(height), payload_len, ..header.clone() },
                View(1),
            );
            if height <= 12 {
                committed += payload_len as usize;
            }
            assert!(first.with(committed).term + OVERSHOOT <= budget.for_votes());
        }
        assert_eq!(budget.for_votes(), committed + MAX_VIEW_BYTES);
        budget.on_view();
        assert_eq!(budget.for_votes(), LEAST);
    }

    #[test]
    fn the_budget_is_smaller_beyond_thirty_two_seats() {
        assert_eq!(
            [1, 32, 64, 128, 1024].map(|seats| ViewBudget::new(seats).for_votes() >> 20),
            [32, 32, 16, 8, 6]
        );
    }
}
