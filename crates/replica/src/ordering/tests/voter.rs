use epochal_protocol::limits::{MAX_PAYLOAD_BYTES, WINDOW};
use epochal_protocol::{Block, Qc, Rank, SeatIndex, Tc, Timeout, View};

use super::{at, extend};
use crate::ordering::view_budget::ViewBudget;
use crate::ordering::voter::Voter;
use crate::testing::{Fixture, millis, voting_key};

/// Votes for what can be voted for, and returns the height of the last vote.
fn vote(fixture: &mut Fixture) -> Option<u64> {
    let mut voter = Voter::new(&fixture.safety);
    voter.vote(&fixture.cx, &mut fixture.safety, &fixture.tree, &ViewBudget::new(4), &mut fixture.out);
    fixture.safety.last_vote().map(|voted| voted.block.height.0)
}

fn first_block(fixture: &mut Fixture, confirm: bool) -> Block {
    extend(fixture, &fixture.root_qc(), |header| header.confirm = confirm)
}

#[test]
fn a_vote_waits_for_the_outcome_that_it_must_sign() {
    let mut fixture = Fixture::new();
    let first = first_block(&mut fixture, false);
    assert_eq!(vote(&mut fixture), Some(1));
    let qc = fixture.qc(&first);
    fixture.safety.observe_qc(&qc);
    extend(&mut fixture, &qc, |_| ());
    assert_eq!(vote(&mut fixture), Some(1));
    fixture.tree.executed(at(&first), fixture.cx.initial_head());
    assert_eq!(vote(&mut fixture), Some(2));
}

#[test]
fn a_vote_for_a_block_from_the_future_waits_for_our_clock() {
    let mut fixture = Fixture::new();
    let (justify, time) = (fixture.root_qc(), fixture.cx.now + millis(fixture.cx.tuning.clock_drift_ms + 5));
    extend(&mut fixture, &justify, |header| header.time = time);
    assert_eq!((vote(&mut fixture), fixture.out.deadline()), (None, fixture.cx.now + millis(5)));
    fixture.advance(millis(5));
    assert_eq!(vote(&mut fixture), Some(1));
}

#[test]
fn a_certified_block_is_confirmed_once_if_its_leader_asks_and_it_has_been_executed() {
    for is_asked in [true, false] {
        let mut fixture = Fixture::new();
        let (block, mut voter) = (first_block(&mut fixture, is_asked), Voter::new(&fixture.safety));
        fixture.safety.observe_qc(&fixture.qc(&block));
        assert!(!voter.take_confirmation(&fixture.safety, &fixture.tree));
        fixture.tree.executed(at(&block), fixture.cx.initial_head());
        let taken = [(); 2].map(|()| voter.take_confirmation(&fixture.safety, &fixture.tree));
        assert_eq!(taken, [is_asked, false]);
    }
}

#[test]
fn requests_are_for_the_next_view_once_the_last_block_has_been_executed() {
    let mut fixture = Fixture::new();
    let first = first_block(&mut fixture, false);
    let qc = fixture.qc(&first);
    let last = extend(&mut fixture, &qc, |header| header.last = true);
    let open_view = |block| Voter::first_open_view(&fixture.safety, &fixture.tree, Some(at(block)));
    assert_eq!([open_view(&first), open_view(&last)], [View(1), View(2)]);
}

#[test]
fn no_block_gets_a_vote_that_takes_its_view_beyond_a_window_of_full_ones() {
    let mut fixture = Fixture::new();
    let mut justify = fixture.root_qc();
    for height in 1..=WINDOW + 1 {
        let block = extend(&mut fixture, &justify, |header| header.payload_len = MAX_PAYLOAD_BYTES as u32);
        assert_eq!(vote(&mut fixture), Some(height.min(WINDOW)));
        justify = fixture.qc(&block);
        fixture.safety.observe_qc(&justify);
        fixture.tree.executed(at(&block), fixture.cx.initial_head());
    }
}

#[test]
fn any_setting_of_the_clock_drift_can_be_voted_with() {
    let mut fixture = Fixture::new();
    fixture.cx.tuning.clock_drift_ms = u64::MAX;
    let (justify, time) = (fixture.root_qc(), fixture.cx.now + millis(5000));
    extend(&mut fixture, &justify, |header| header.time = time);
    assert_eq!(vote(&mut fixture), Some(1));
}

#[test]
fn a_second_tc_of_a_view_is_news_only_if_its_qc_is_too_low_for_the_first() {
    let mut fixture = Fixture::new();
    let root = fixture.root_qc();
    let block = fixture.block(1, fixture.tree.root(), &root);
    let (qc, committee) = (fixture.qc(&block), fixture.cx.committee.clone());
    let tc = |high: Rank, qc: &Qc| {
        let sign = |seat: SeatIndex| Timeout::sign(&committee, seat, &voting_key(seat.0), View(1), high);
        Tc::new(View(1), committee.indices().map(sign), qc.clone())
    };
    fixture.safety.observe_tc(tc(qc.rank(), &qc).verify(&committee).unwrap());
    assert!(!Voter::is_tc_news(&fixture.safety, &tc(root.rank(), &qc)));
    assert!(Voter::is_tc_news(&fixture.safety, &tc(root.rank(), &root)));
}
