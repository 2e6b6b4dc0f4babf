use std::time::Duration;

use epochal_protocol::{Header, Rank, SeatIndex, Timeout};

use super::at;
use crate::Message;
use crate::ordering::timing::Timing;
use crate::ordering::view_timer::{Expiry, ViewTimer};
use crate::peers::Suspicion;
use crate::testing::{Fixture, millis, node, voting_key};

/// A validator with the default timers, at the start of view 1.
struct Scene {
    fixture: Fixture,
    timer: ViewTimer,
    timing: Timing,
}

impl Scene {
    fn new() -> Self {
        let fixture = Fixture::new();
        let timer = ViewTimer::new(fixture.safety.view(), fixture.cx.now);
        Self { fixture, timer, timing: Timing::default() }
    }

    fn poll(&mut self, leader: Option<Suspicion>) -> Option<Expiry> {
        self.timer.poll(&self.fixture.cx, &self.timing, leader, &mut self.fixture.out)
    }

    fn next_view(&mut self) {
        self.timer.enter(&self.fixture.cx, &self.timing, self.timer.view().next(), true);
        self.timing.on_views_ended(1, true, self.fixture.cx.now);
    }

    fn term(&self) -> Duration {
        self.timer.term_ends(&self.fixture.cx, &self.timing) - self.timer.entered()
    }

    /// How many milliseconds a leader lasts that keeps making QCs and never ends its term.
    fn overstay(&mut self) -> u128 {
        while self.poll(None).is_none() {
            self.fixture.advance(millis(1));
            self.timer.on_progress(self.fixture.cx.now);
        }
        let turn = self.fixture.cx.now - self.timer.entered();
        self.next_view();
        turn.as_millis()
    }

    /// Shows headers by which the present leader waited so long for a QC.
    fn show_round(&mut self, round: Duration) {
        let (view, fixture) = (self.timer.view(), &mut self.fixture);
        let first = fixture.block(view.0, fixture.tree.root(), &fixture.root_qc_after_timeout());
        let second = fixture.block(view.0, at(&first), &fixture.qc(&first));
        for header in
            [first.header(), &Header { time: first.header().time + round, ..second.header().clone() }]
        {
            self.timing.on_header(header.reference(), header, view, fixture.cx.now);
        }
    }

    fn receive_timeout(&mut self, seat: SeatIndex) -> bool {
        let Fixture { cx, safety, .. } = &self.fixture;
        let timeout =
            Timeout::sign(&cx.committee, seat, &voting_key(seat.0), self.timer.view(), Rank::default());
        self.timer.on_timeout(cx, timeout, safety.high_qc()).unwrap().is_some()
    }
}

#[test]
fn a_leader_gets_one_timeout_beyond_its_term_and_those_who_overstay_in_a_row_get_no_term() {
    let mut scene = Scene::new();
    assert_eq!([(); 3].map(|()| scene.overstay()), [650, 400, 400]);
}

#[test]
fn a_term_grows_with_the_rounds_of_earlier_leaders_up_to_a_limit_and_not_with_distance() {
    let terms = [20, 100, 1000].map(|round_ms| {
        let mut scene = Scene::new();
        scene.fixture.cx.round_trip = millis(200);
        scene.show_round(millis(round_ms));
        assert_eq!(scene.term(), millis(250), "a leader cannot lengthen its own term");
        scene.next_view();
        scene.term().as_millis()
    });
    assert_eq!(terms, [250, 500, 1400]);
}

#[test]
fn a_term_is_ending_from_a_round_trip_before_its_end_and_only_across_sites() {
    let mut scene = Scene::new();
    let mut is_ending = |later_ms, round_trip_ms| {
        scene.fixture.advance(millis(later_ms));
        scene.fixture.cx.round_trip = millis(round_trip_ms);
        scene.timer.is_ending(&scene.fixture.cx, &scene.timing)
    };
    assert_eq!([is_ending(169, 80), is_ending(1, 80), is_ending(80, 1)], [false, true, false]);
}

#[test]
fn only_a_leader_that_was_present_when_its_view_began_may_have_failed_for_the_load() {
    let mut scene = Scene::new();
    assert_eq!(scene.poll(None), None);
    assert_eq!(scene.poll(Some(Suspicion::Likely)), Some(Expiry::LeaderAbsent));
    scene.fixture.advance(millis(300));
    assert_eq!(scene.poll(Some(Suspicion::Likely)), Some(Expiry::NoProgress));
    assert_eq!(scene.poll(Some(Suspicion::Certain)), Some(Expiry::LeaderAbsent));
}

#[test]
fn a_blocking_set_of_timeouts_is_joined_and_a_quorum_makes_a_tc() {
    let mut scene = Scene::new();
    let committee = scene.fixture.cx.committee.clone();
    let leader = committee.leader(scene.timer.view());
    let voters = committee.indices().filter(|&seat| seat != leader);
    let outcomes =
        Vec::from_iter(voters.map(|seat| (scene.receive_timeout(seat), scene.poll(None).is_some())));
    assert_eq!(outcomes, [(false, false), (false, true), (true, true)]);
}

#[test]
fn a_timeout_is_sent_again_until_the_view_ends() {
    let mut scene = Scene::new();
    for is_first in [true, false] {
        assert_eq!(
            scene.timer.on_timed_out(&scene.fixture.cx, &scene.timing, 3, &mut scene.fixture.out),
            is_first
        );
        scene.fixture.advance(millis(399));
        assert_eq!(scene.poll(Some(Suspicion::Certain)), None);
        scene.fixture.advance(millis(1));
        assert_eq!(scene.poll(None), Some(Expiry::Resend));
    }
    scene.next_view();
    assert_eq!(scene.poll(None), None);
}

#[test]
fn a_long_term_is_allowed_one_backlog_before_it_is_taken() {
    let after_backlogs = |count| {
        let mut scene = Scene::new();
        for _ in 0..count {
            scene.timing.on_backlog();
            scene.next_view();
        }
        (scene.term().as_millis(), scene.overstay())
    };
    assert_eq!([3, 4, 5].map(after_backlogs), [(250, 650), (250, 1800), (1400, 1800)]);
}

#[test]
fn a_validator_that_waits_for_processors_allows_a_longer_turn_and_takes_no_longer_term() {
    let mut scene = Scene::new();
    scene.timing.on_block_checked(millis(300), millis(0), scene.fixture.cx.now);
    assert_eq!(scene.term(), millis(250));
    assert!(scene.overstay() > 1200);
}

#[test]
fn a_leader_that_has_proposed_gets_its_whole_turn_for_a_first_qc() {
    let lasts = |has_proposed| {
        let mut scene = Scene::new();
        if has_proposed {
            let fixture = &mut scene.fixture;
            let block = fixture.block(1, fixture.tree.root(), &fixture.root_qc_after_timeout());
            scene.timer.on_header(block.header(), fixture.cx.now);
        }
        while scene.poll(None).is_none() {
            scene.fixture.advance(millis(1));
        }
        (scene.fixture.cx.now - scene.timer.entered()).as_millis()
    };
    assert_eq!([false, true].map(lasts), [400, 650]);
}

#[test]
fn the_commits_of_one_view_undo_only_one_failed_view() {
    let timeout_after = |failures, commits| {
        let mut scene = Scene::new();
        (0..failures).for_each(|_| _ = scene.overstay());
        (0..commits).for_each(|_| scene.timer.on_commit(scene.timer.view()));
        scene.timer.peer_timeout(&scene.fixture.cx, &scene.timing)
    };
    assert!(timeout_after(6, 0) > timeout_after(0, 0));
    assert_eq!(timeout_after(7, 100), timeout_after(6, 0));
}

/// Nobody says that it is slow, so only the failed views show it.
#[test]
fn turns_grow_without_limit_while_views_fail_and_fall_with_the_first_that_does_not() {
    let mut scene = Scene::new();
    let fail = |scene: &mut Scene| {
        scene.fixture.out.begin_step(scene.fixture.cx.now);
        while scene.poll(None).is_none() {
            scene.fixture.advance(scene.fixture.out.deadline() - scene.fixture.cx.now);
            scene.fixture.out.begin_step(scene.fixture.cx.now);
        }
        let turn = scene.fixture.cx.now - scene.timer.entered();
        scene.next_view();
        turn
    };
    assert!((0..10_000).any(|_| fail(&mut scene) > Duration::from_secs(3600)));
    scene.timer.on_stepped_down(&scene.fixture.cx, scene.timer.view());
    assert!(fail(&mut scene) < Duration::from_secs(4));
}

#[test]
fn a_view_that_we_slept_through_counts_for_no_more_than_a_turn() {
    let mut scene = Scene::new();
    scene.fixture.advance(Duration::from_secs(3600));
    scene.next_view();
    assert_eq!(scene.timer.clock_allowance(), Duration::ZERO);
}

/// Whether a leader of four seats has found that its view has no quorum, a moment before a pong is overdue and then at that time.
/// One seat has timed out, and these answer its pings. Seat 3's last pong took `round_trip`.
fn census(answering: &[u16], round_trip: Duration) -> [bool; 2] {
    let mut scene = Scene::new();
    let fixture = &mut scene.fixture;
    fixture.connect_all();
    fixture.peers.ping(vec![node(3)], fixture.peer_status(), fixture.cx.now, &mut fixture.out);
    let [(_, Message::Ping(nonce, status))] = fixture.sent()[..] else { panic!("no ping") };
    fixture.advance(round_trip);
    fixture.peers.on_message(&node(3), fixture.cx.now);
    fixture.peers.on_pong(&node(3), nonce, status, fixture.cx.now);
    while !scene.fixture.cx.leads(scene.timer.view()) {
        scene.next_view();
    }
    let is_due = |Scene { fixture, timer, timing }: &mut Scene| {
        timer.poll_census(&fixture.cx, timing, &mut fixture.out)
    };
    let silence = scene.fixture.cx.least_silence();
    scene.fixture.advance(silence);
    assert!(!is_due(&mut scene), "nobody has timed out");
    scene.receive_timeout(SeatIndex(1));
    scene.timer.on_progress(scene.fixture.cx.now);
    assert!(!is_due(&mut scene), "QCs still come");
    scene.fixture.advance(silence);
    assert_eq!([is_due(&mut scene), is_due(&mut scene)], [true, false]);

    let (fixture, timer) = (&mut scene.fixture, &scene.timer);
    fixture.peers.ping([1, 2, 3].map(node).into(), fixture.peer_status(), fixture.cx.now, &mut fixture.out);
    answering.iter().for_each(|&seat| fixture.peers.on_message(&node(seat), fixture.cx.now));
    [silence - millis(1), millis(1)].map(|later| {
        fixture.advance(later);
        timer.lacks_quorum(&fixture.cx, &fixture.peers, &mut fixture.out)
    })
}

#[test]
fn a_leader_gives_up_once_the_seats_that_have_timed_out_or_are_silent_leave_no_quorum() {
    assert_eq!(census(&[1, 2], millis(1)), [false, true]);
}

#[test]
fn a_distant_seat_is_not_taken_for_lost_before_its_pong_can_have_come() {
    assert_eq!(census(&[1, 2], millis(400)), [false, false]);
}

#[test]
fn a_seat_that_times_out_and_falls_silent_cannot_end_a_view_alone() {
    assert_eq!(census(&[2, 3], millis(1)), [false, false]);
}

#[test]
fn a_vast_committee_allows_for_a_leaders_distance_before_its_first_block() {
    let (mut fixture, Scene { timer, timing, .. }) = (Fixture::with_stakes(&[1; 33]), Scene::new());
    fixture.cx.tuning.vast_seats = 32;
    let allowed = |distance_ms| timer.ping_timeout(&fixture.cx, &timing, timer.view(), millis(distance_ms));
    assert_eq!([allowed(50), allowed(60_000)], [allowed(0) + millis(50), 2 * allowed(0)]);
}
