use epochal_consensus::ViewCertificate;
use epochal_protocol::{Block, Invalid, PublicKey, SeatIndex, Timeout, View};

use super::{at, fail_views_until};
use crate::Message;
use crate::ordering::{Env, Expiry, Next, Orderer, Outcome, Pacemaker, Supply};
use crate::peers::Suspicion;
use crate::testing::{Fixture, millis, node, voting_key};

const NO_REQUESTS: Supply = Supply {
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

struct Scene {
    fixture: Fixture,
    orderer: Orderer,
    pacemaker: Pacemaker,
    outcomes: Vec<Outcome>,
}

impl Scene {
    /// In a view that the node leads, or in one that another does.
    fn new(is_ours: bool) -> Self {
        let mut fixture = Fixture::new();
        fixture.connect_all();
        fail_views_until(&mut fixture, is_ours);
        let Fixture { cx, safety, .. } = &mut fixture;
        let (orderer, pacemaker) = (Orderer::new(cx, safety, None), Pacemaker::new(safety.view(), cx.now));
        Self { fixture, orderer, pacemaker, outcomes: Vec::new() }
    }

    fn order<T>(&mut self, call: impl FnOnce(&mut Orderer, &mut Env) -> T) -> T {
        let Self { fixture: Fixture { cx, safety, peers, out, .. }, pacemaker, .. } = self;
        let mut env = Env { cx, safety, pacemaker, peers, out, outcomes: Vec::new() };
        let result = call(&mut self.orderer, &mut env);
        self.outcomes = env.outcomes;
        result
    }

    fn leader(&self) -> PublicKey {
        self.fixture.cx.leader(self.fixture.safety.view())
    }

    fn first_block(&mut self) -> Block {
        let (view, root) = (self.fixture.safety.view(), self.fixture.tree.root());
        self.fixture.block(view.0, root, &self.fixture.root_qc())
    }

    fn receive(&mut self, block: Block) -> Result<(), Invalid> {
        let leader = self.leader();
        self.order(|orderer, env| orderer.on_block(env, leader, block))
    }

    fn suspicion(&self) -> Option<Suspicion> {
        let Fixture { cx, safety, peers, .. } = &self.fixture;
        self.orderer.suspicion_of_leader(cx, safety, &self.pacemaker, peers)
    }
}

#[test]
fn a_term_begins_once_and_ends_when_a_certificate_moves_the_view() {
    let mut scene = Scene::new(true);
    scene.order(Orderer::begin_term);
    assert!(matches!(scene.outcomes[..], [Outcome::TermBegan]));
    scene.order(Orderer::begin_term);
    assert!(scene.outcomes.is_empty());
    assert!(matches!(
        scene.order(|orderer, env| orderer.next_block(env, NO_REQUESTS, (0, None))),
        Some(Next::Open(_))
    ));

    let mut peer = Scene::new(true).fixture;
    peer.fail_view();
    let tc @ ViewCertificate::Tc(_) = peer.safety.view_certificate().clone() else {
        panic!("the view failed")
    };
    scene.order(|orderer, env| orderer.on_certificate(env, node(1), true, tc)).unwrap();
    assert!(matches!(scene.outcomes[..], [Outcome::TermEnded]));
    assert!(!scene.orderer.is_leading());
}

#[test]
fn a_node_that_has_resigned_begins_no_term() {
    let mut scene = Scene::new(true);
    scene.orderer.resign(scene.fixture.cx.now);
    scene.order(Orderer::begin_term);
    assert!(scene.outcomes.is_empty());
    assert_eq!(scene.suspicion(), Some(Suspicion::Certain));
}

#[test]
fn a_leader_that_signs_two_blocks_at_one_height_is_accused_and_no_longer_waited_for() {
    let mut scene = Scene::new(false);
    let [first, second] = [(); 2].map(|()| scene.first_block());
    scene.receive(first).unwrap();
    assert!(matches!(scene.outcomes[..], [Outcome::Proposed { .. }]));
    assert_eq!(scene.suspicion(), None);

    scene.receive(second).unwrap();
    assert!(matches!(scene.outcomes[..], [Outcome::Accused(_)]));
    assert!(matches!(&scene.fixture.sent()[..], [(to, Message::Evidence(_))] if to.len() == 3));
    assert_eq!(scene.suspicion(), Some(Suspicion::Certain));
}

#[test]
fn a_true_qc_is_learned_from_a_block_whose_signature_is_false() {
    let mut scene = Scene::new(false);
    let first = scene.first_block();
    let qc = scene.fixture.qc(&first);
    let mut second = scene.fixture.block(first.header().view.0, at(&first), &qc);
    second.proposal.header.time = second.header().time.next();
    assert_eq!(scene.receive(second), Err(Invalid::Signature));
    assert!(
        matches!(&scene.outcomes[..], [Outcome::HighQc { qc: learned, is_own: false }] if *learned == qc)
    );
}

#[test]
fn the_pacemaker_gives_up_on_a_silent_leader_and_a_quorum_of_timeouts_starts_the_next_view() {
    let mut scene = Scene::new(false);
    let poll = |scene: &mut Scene| scene.pacemaker.poll(&scene.fixture.cx, None, &mut scene.fixture.out);
    assert_eq!(poll(&mut scene), None);
    scene.fixture.advance(scene.pacemaker.stall_timeout(&scene.fixture.cx) + millis(1));
    assert_eq!(poll(&mut scene), Some(Expiry::NoProgress));

    let (view, high_qc) = (scene.fixture.safety.view(), scene.fixture.root_qc());
    for seat in 1..=3 {
        let committee = &scene.fixture.cx.committee;
        let timeout = Timeout::sign(committee, SeatIndex(seat), &voting_key(seat), view, high_qc.rank());
        scene.order(|orderer, env| orderer.on_timeout(env, node(seat), timeout, &high_qc)).unwrap();
    }
    assert_eq!(scene.fixture.safety.view(), View(view.0 + 1));
    assert_eq!(scene.pacemaker.entered(), scene.fixture.cx.now);
    assert_eq!(poll(&mut scene), None);
}
