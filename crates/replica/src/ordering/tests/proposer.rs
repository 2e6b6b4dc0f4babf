use std::time::Duration;

use epochal_consensus::Signed;
use epochal_protocol::{Block, Time};

use super::fail_views_until;
use crate::blocks::{BlockBody, Dealer, Relays};
use crate::mempool::proposal_queue::tests::transfers;
use crate::ordering::proposer::{Content, HandoverBlock, Proposer, Supply};
use crate::ordering::timing::Timing;
use crate::ordering::view_budget::ViewBudget;
use crate::testing::{Fixture, millis, node};
use crate::{Action, Message};

const TERM: Duration = Duration::from_millis(100);
const IDLE: Supply = Supply {
    has_full_block: false,
    ready_bytes: 0,
    has_waiting_job: false,
    has_ready: false,
    is_checking: false,
    awaits_first_check: false,
    awaits_first_overdue: false,
    unplaced_since: None,
    has_carried: false,
    is_closed: false,
};
const READY: Supply = Supply { has_ready: true, ..IDLE };

/// A leader that has just begun its term, after a timeout.
struct Scene {
    fixture: Fixture,
    proposer: Proposer,
    timing: Timing,
}

impl Scene {
    fn new() -> Self {
        Self::with_term(TERM)
    }

    fn with_term(term: Duration) -> Self {
        let (mut fixture, mut proposer) = (Fixture::new(), Proposer::default());
        fixture.connect_all();
        fixture.fail_view();
        fail_views_until(&mut fixture, true);
        let Fixture { cx, safety, tree, peers, out, .. } = &mut fixture;
        proposer.begin_term(cx, safety, tree, (cx.now + term, ViewBudget::new(4).for_term()), peers, out);
        Self { fixture, proposer, timing: Timing::default() }
    }

    /// How long it is until the next block is due, if it ever is.
    fn wait(&self, supply: Supply) -> Option<Duration> {
        let Fixture { cx, safety, .. } = &self.fixture;
        self.proposer.next_due(cx, safety, &self.timing, supply).map(|due| due - cx.now)
    }

    /// Proposes a block, lets the disk save it if it must, and publishes it.
    fn propose_with(&mut self, body: BlockBody, handover: Option<HandoverBlock>) -> Block {
        let Fixture { cx, safety, peers, out, cosigner, .. } = &mut self.fixture;
        out.take_actions();
        let content = Content { body, left: IDLE, handover };
        self.proposer.propose(cx, safety, &self.timing, content).signed.unwrap();
        let Some(Signed::Proposal(proposal)) = cosigner.serve(safety).pop() else { panic!("no proposal") };
        let parcel = self.proposer.publish(safety.view(), proposal, peers, out).unwrap();
        let block = parcel.block.clone();
        Dealer::default().send(cx, peers, parcel, out);
        block
    }

    fn propose(&mut self) -> Block {
        self.propose_with(BlockBody::new(&transfers(0, 0..1, 1), Relays::default()), None)
    }

    fn certify(&mut self, block: &Block) {
        self.fixture.safety.observe_qc(&self.fixture.qc(block));
    }

    /// Gets past the first two blocks, which follow rules of their own.
    fn in_its_stride() -> Self {
        let mut scene = Self::new();
        scene.propose_with(BlockBody::empty(), None);
        scene.propose();
        scene
    }
}

#[test]
fn after_a_timeout_the_tc_goes_first_then_an_empty_block_and_at_once_one_with_requests() {
    let mut scene = Scene::new();
    assert!(matches!(scene.fixture.sent()[..], [(_, Message::Certificate(_))]));
    let may_carry_requests = |Scene { fixture, proposer, timing }: &Scene| {
        proposer.parent_for_payload(&fixture.cx, &fixture.safety, timing).is_some()
    };
    assert_eq!((scene.wait(IDLE), may_carry_requests(&scene)), (Some(Duration::ZERO), false));
    scene.propose_with(BlockBody::empty(), None);
    assert_eq!((scene.wait(READY), may_carry_requests(&scene)), (Some(Duration::ZERO), true));
}

#[test]
fn a_full_window_waits_for_a_qc() {
    let mut scene = Scene::new();
    scene.fixture.cx.tuning.window = Some(3);
    let blocks = [(); 3].map(|()| scene.propose());
    assert_eq!(scene.wait(READY), None);
    scene.certify(&blocks[0]);
    assert!(scene.wait(READY).is_some());
}

#[test]
fn a_term_ends_only_with_a_block_that_carries_a_qc_of_its_own_view() {
    let mut scene = Scene::in_its_stride();
    scene.fixture.advance(TERM);
    let overdue = scene.propose();
    assert!(!overdue.header().last && overdue.header().confirm);
    scene.certify(&overdue);
    assert!(scene.propose().header().last);
    assert!(scene.wait(READY).is_none() && !scene.proposer.end_term());
}

#[test]
fn a_term_does_not_end_while_its_first_requests_are_being_checked_or_its_close_is_being_committed() {
    let mut scene = Scene::new();
    let first = scene.propose_with(BlockBody::empty(), None);
    scene.certify(&first);
    scene.propose_with(BlockBody::empty(), None);
    scene.fixture.advance(TERM);
    assert_eq!(scene.wait(IDLE), Some(Duration::ZERO));
    assert!(scene.wait(Supply { awaits_first_check: true, ..IDLE }) > Some(Duration::ZERO));
    assert!(scene.wait(Supply { is_closed: true, ..IDLE }) > Some(Duration::ZERO));
}

/// If later checks counted too, or those of a short term, an overloaded leader would stay until it was timed out.
#[test]
fn only_a_long_term_waits_for_checks_and_only_for_those_of_its_opening() {
    let waits = [(1400, 449), (1400, 450), (750, 0)].map(|(term_ms, since_ms)| {
        let mut scene = Scene::with_term(millis(term_ms));
        let (began, first) = (scene.fixture.cx.now, scene.propose_with(BlockBody::empty(), None));
        scene.certify(&first);
        scene.fixture.advance(millis(term_ms - 1));
        scene.propose_with(BlockBody::empty(), None);
        scene.fixture.advance(millis(1));
        let Fixture { cx, safety, peers, out, .. } = &mut scene.fixture;
        scene.proposer.poll_backlog(cx, safety.view(), 0, None, peers, out);
        scene.wait(Supply { unplaced_since: Some(began + millis(since_ms)), ..IDLE }) > Some(Duration::ZERO)
    });
    assert_eq!(waits, [true, false, false]);
}

/// Whether a leader that has placed 100 requests in its term, with so many `waiting` at its end, reports a backlog.
fn reports_backlog(waiting: usize) -> bool {
    let mut scene = Scene::new();
    scene.propose_with(BlockBody::new(&transfers(0, 0..100, 1), Relays::default()), None);
    let mut poll = |after| {
        scene.fixture.advance(after);
        let Fixture { cx, safety, peers, out, .. } = &mut scene.fixture;
        out.take_actions();
        let has_backlog = scene.proposer.poll_backlog(cx, safety.view(), waiting, None, peers, out);
        let is_report =
            |action: &Action| matches!(action, Action::Send { message: Message::Backlog { .. }, .. });
        assert_eq!(out.take_actions().iter().any(is_report), has_backlog);
        has_backlog
    };
    let [early, at_the_end, again] = [TERM - millis(1), millis(1), millis(1)].map(&mut poll);
    assert!(!early && !again);
    at_the_end
}

#[test]
fn a_backlog_is_what_would_take_over_fifty_milliseconds_to_place_and_is_reported_once() {
    assert_eq!([0, 50, 51].map(reports_backlog), [false, false, true]);
}

#[test]
fn an_idle_leader_that_resigns_does_not_wait_for_its_heartbeat() {
    let mut scene = Scene::new();
    let first = scene.propose_with(BlockBody::empty(), None);
    scene.certify(&first);
    scene.propose_with(BlockBody::empty(), None);
    assert_eq!(scene.wait(IDLE), Some(TERM));
    scene.proposer.resign(Time(0));
    assert_eq!(scene.wait(IDLE), Some(Duration::ZERO));
}

#[test]
fn the_first_block_after_the_close_keeps_the_pace_and_later_ones_are_a_hop_apart() {
    let (mut scene, closed) = (Scene::in_its_stride(), Supply { is_closed: true, ..READY });
    scene.fixture.cx.round_trip = millis(80);
    assert_eq!(scene.wait(closed), scene.wait(READY));
    let body = BlockBody::new(&transfers(0, 0..1, 1), Relays::default());
    assert!(scene.propose_with(body, Some(HandoverBlock::AfterClose)).header().confirm);
    assert_eq!(scene.wait(closed), Some(millis(40)));
}

#[test]
fn a_carried_payload_is_due_at_once_and_its_header_goes_to_everyone_ahead_of_the_shards() {
    let mut scene = Scene::in_its_stride();
    assert_eq!(scene.wait(Supply { has_carried: true, ..READY }), Some(Duration::ZERO));
    let mut publish = |handover| {
        scene.propose_with(
            BlockBody::new(&transfers(0, 0..1, 1), Relays::for_everyone((1..4).map(node).collect())),
            handover,
        );
        let sent = scene.fixture.sent().into_iter();
        Vec::from_iter(sent.map(|(to, message)| (to.len(), matches!(message, Message::Header(_)))))
    };
    assert_eq!(publish(Some(HandoverBlock::Carried)), [&[(3, true)][..], &[(1, false); 6]].concat());
    assert_eq!(publish(None), [(1, false); 6]);
}

#[test]
fn a_carried_payload_that_is_sent_whole_has_its_header_sent_ahead_too() {
    let mut scene = Scene::in_its_stride();
    scene.propose_with(
        BlockBody::new(&transfers(0, 0..1, 1), Relays::default()),
        Some(HandoverBlock::Carried),
    );
    let sent = Vec::from_iter(scene.fixture.sent().into_iter().map(|(_, message)| message));
    assert!(matches!(sent[..], [Message::Header(_), Message::Block(_)]));
}

#[test]
fn a_term_ends_before_it_has_more_bytes_than_validators_vote_for() {
    let (mut scene, requests, mut bytes) = (Scene::new(), transfers(0, 0..40, 1024), 0);
    loop {
        let block = scene.propose_with(BlockBody::new(&requests, Relays::default()), None);
        bytes += block.payload.bytes().len();
        assert!(bytes <= epochal_protocol::limits::MAX_VIEW_BYTES);
        if block.header().last {
            break;
        }
        scene.certify(&block);
    }
    assert!(bytes > 30 << 20);
}
