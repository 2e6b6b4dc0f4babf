use std::collections::BTreeSet;
use std::time::Duration;

use epochal_consensus::{Counted, Pacemaker, Timeouts, Votes};
use epochal_protocol::*;

use crate::stage::{Stage, secret};

/// Longer than any turn without a back-off.
const LONG: Duration = Duration::from_secs(4);
const TIMEOUTS: Timeouts = Timeouts {
    needed: Duration::ZERO,
    stall: Duration::from_millis(100),
    term: Duration::from_secs(1),
    grace: Duration::from_millis(200),
    ceiling: Duration::MAX,
    least: Duration::ZERO,
};

#[test]
fn a_timeout_that_boasts_of_a_qc_it_does_not_show_spoils_no_tc() {
    let (stage, mut pacemaker) = (Stage::new(), Pacemaker::new(View(1), Time(0)));
    let boast = Rank { view: View(1), height: Height(9) };
    for (seat, high) in [(0, boast), (1, Rank::default()), (2, Rank::default()), (3, Rank::default())] {
        assert!(pacemaker.certificate(&stage.committee, &stage.root()).is_none());
        pacemaker.count(stage.timeout(seat, 1, high), &stage.root());
    }
    assert!(pacemaker.certificate(&stage.committee, &stage.root()).is_some());
}

#[test]
fn timeouts_of_past_and_far_views_are_not_kept() {
    let (stage, pacemaker) = (Stage::new(), Pacemaker::new(View(5), Time(0)));
    let wanted = [4, 5, 6, 100, u64::MAX]
        .map(|view| pacemaker.wants(&stage.timeout(1, view, Rank::default()), &Qc::root(&stage.committee)));
    assert_eq!(wanted, [false, true, true, false, false]);
}

#[test]
fn no_trickle_of_progress_keeps_a_leader_in_office() {
    let mut pacemaker = Pacemaker::new(View(1), Time(0));
    let ousted = (0..100).all(|_| {
        let just_in_time = Time(pacemaker.deadline(TIMEOUTS, Time(0)).0 - 1);
        pacemaker.progress(just_in_time);
        just_in_time < Time(0) + 2 * TIMEOUTS.term
    });
    assert!(ousted);
}

#[test]
fn only_the_first_qc_of_a_leader_that_has_proposed_may_take_three_waits() {
    let view_timeouts = Timeouts { stall: TIMEOUTS.term / 4, ..TIMEOUTS };
    let mut pacemaker = Pacemaker::new(View(1), Time(0));
    assert_eq!(pacemaker.deadline(view_timeouts, Time(0)), Time(0) + view_timeouts.stall);
    pacemaker.proposed();
    assert_eq!(pacemaker.deadline(view_timeouts, Time(0)), Time(0) + 3 * view_timeouts.stall);
    pacemaker.progress(Time(0));
    pacemaker.proposed();
    assert_eq!(pacemaker.deadline(view_timeouts, Time(0)), Time(0) + view_timeouts.stall);
}

#[test]
fn even_the_longest_turn_grows_while_views_keep_failing() {
    let (mut pacemaker, view_timeouts) =
        (Pacemaker::new(View(1), Time(0)), Timeouts { stall: LONG * 2, ..TIMEOUTS });
    let turn = view_timeouts.term + view_timeouts.grace;
    assert_eq!(pacemaker.deadline(view_timeouts, Time(0)), Time(0) + turn);
    fail(&mut pacemaker, view_timeouts, 4, view_timeouts.stall);
    assert!(pacemaker.deadline(view_timeouts, Time(0)) > pacemaker.entered() + turn);
}

#[test]
fn no_number_of_failed_views_lengthens_a_term_or_takes_a_turn_past_the_ceiling() {
    let view_timeouts = Timeouts { stall: TIMEOUTS.term, ceiling: LONG, ..TIMEOUTS };
    let mut pacemaker = Pacemaker::new(View(1), Time(0));
    fail(&mut pacemaker, view_timeouts, 100, LONG);
    pacemaker.progress(pacemaker.entered() + view_timeouts.stall);
    assert_eq!(pacemaker.wait(view_timeouts), view_timeouts.ceiling);
    assert_eq!(pacemaker.term_ends(view_timeouts), pacemaker.entered() + view_timeouts.term);
    assert_eq!(pacemaker.deadline(view_timeouts, Time(0)), pacemaker.entered() + view_timeouts.ceiling);
}

/// Gives up on so many views, each of which lasts so long.
fn fail(pacemaker: &mut Pacemaker, view_timeouts: Timeouts, views: u32, each: Duration) {
    for _ in 0..views {
        let end = pacemaker.entered() + each;
        pacemaker.give_up(view_timeouts, end);
        pacemaker.enter(pacemaker.view().next(), end);
    }
}

#[test]
fn a_rush_of_skipped_views_backs_off_only_by_the_time_that_it_took() {
    let mut pacemaker = Pacemaker::new(View(1), Time(0));
    fail(&mut pacemaker, TIMEOUTS, 100, TIMEOUTS.stall / 50);
    assert_eq!(pacemaker.wait(TIMEOUTS), TIMEOUTS.stall);
    fail(&mut pacemaker, TIMEOUTS, 110, TIMEOUTS.stall / 50);
    assert_eq!(pacemaker.wait(TIMEOUTS), TIMEOUTS.stall * 3 / 2);
}

#[test]
fn one_commit_does_not_undo_a_back_off_and_several_do() {
    let mut pacemaker = Pacemaker::new(View(1), Time(0));
    fail(&mut pacemaker, TIMEOUTS, 100, LONG);
    pacemaker.decay(pacemaker.view());
    assert!(pacemaker.wait(TIMEOUTS) > 4 * TIMEOUTS.stall);
    (0..8).for_each(|_| pacemaker.decay(pacemaker.view()));
    assert_eq!(pacemaker.wait(TIMEOUTS), TIMEOUTS.stall);
}

#[test]
fn the_commits_of_a_view_that_then_fails_undo_no_back_off() {
    let [without, with] = [0, 2].map(|commits| {
        let mut pacemaker = Pacemaker::new(View(1), Time(0));
        for _ in 0..6 {
            (0..commits).for_each(|_| pacemaker.decay(pacemaker.view()));
            fail(&mut pacemaker, TIMEOUTS, 1, LONG);
        }
        pacemaker.wait(TIMEOUTS)
    });
    assert!(with == without && with > TIMEOUTS.stall);
}

#[test]
fn a_view_that_is_slow_to_leave_backs_off_at_once_but_an_outage_no_further() {
    for leaving in [3 * TIMEOUTS.stall, Duration::from_secs(3600)] {
        let mut pacemaker = Pacemaker::new(View(1), Time(0));
        let gave_up = pacemaker.deadline(TIMEOUTS, Time(0));
        pacemaker.give_up(TIMEOUTS, gave_up);
        pacemaker.enter(View(2), gave_up + leaving);
        assert_eq!(pacemaker.wait(TIMEOUTS), TIMEOUTS.stall * 3 / 2);
    }
}

#[test]
fn a_validator_that_is_slow_itself_waits_as_long_for_the_leader() {
    let view_timeouts = Timeouts { least: 2 * LONG, ..TIMEOUTS };
    assert_eq!(
        Pacemaker::new(View(1), Time(0)).deadline(view_timeouts, Time(0)),
        Time(0) + view_timeouts.least
    );
}

#[test]
fn a_vote_on_other_data_does_not_count_and_its_signers_second_is_reported() {
    let mut stage = Stage::new();
    let (block, mut votes) = (stage.first_block(1), Votes::default());
    let (honest, false_vote_data) =
        (stage.vote_data(block), VoteData { last: true, ..stage.vote_data(block) });
    let mut count = |seat, vote_data: VoteData| {
        let vote = Vote { vote_data, share: secret(seat).share(&vote_data.message(&stage.committee)) };
        votes.count(&stage.committee, SeatIndex(seat), vote, &mut BTreeSet::new())
    };
    for (seat, vote_data) in [(3, false_vote_data), (0, honest), (0, honest), (1, honest)] {
        assert!(matches!(count(seat, vote_data), Counted::Nothing));
    }
    assert!(matches!(count(3, honest), Counted::Twice(_)));
    assert!(matches!(count(2, honest), Counted::Certified(qc) if qc.vote_data == honest));
}
