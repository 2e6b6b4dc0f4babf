//! A node cannot tell by itself that its data is old. So on every start it asks a quorum what they can prove, and catches
//! up with that before it votes or answers.
//!
//! Its own report counts towards that quorum once its cosigner has confirmed its signing record, which holds every QC that
//! it has voted on. So a bare quorum needs no wait.
//!
//! ```text
//!              a quorum has reported              all that they proved              their high QC
//!                                                 is committed                      is committed too
//!   Asking  ───────────────────────▶  CatchingUp  ──────────────────▶  Writable  ──────────────────▶  Readable
//!      ▲                                                               vote, and take                 serve balances
//!      └── a new epoch before it has caught up, or a sign              requests
//!          that its memory may be from a snapshot
//! ```

use std::collections::BTreeSet;
use std::time::Duration;

use epochal_consensus::Safety;
use epochal_protocol::{Height, PublicKey, SeatIndex, SeededRng, Time};
use rand::Rng;

use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Message, Milestone};

const CHALLENGE_PERIOD: Duration = Duration::from_millis(300);

/// What a node may do, in rising order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Readiness {
    /// No quorum has answered its challenge.
    Asking,
    CatchingUp,
    /// It may take requests, and vote if it has a seat.
    Writable,
    /// Its ledger also holds all that had a receipt when it started.
    Readable,
}

/// How far this node has got in coming back.
#[derive(Debug)]
pub(crate) struct Startup {
    stage: Stage,
    /// The height of the high QC that a quorum reported, until as much is committed. A leader may have given receipts
    /// that far and died with the only commit certificate, so an earlier read could lack them.
    reads_wait_for: Option<Height>,
}

#[derive(Debug)]
enum Stage {
    Asking {
        nonce: u64,
        reported: BTreeSet<SeatIndex>,
        next_challenge: Time,
    },
    /// A quorum has proved that one height is `committed`, and has reported no QC above the `certified` one.
    CatchingUp {
        committed: Height,
        certified: Height,
    },
    Awake,
}

impl Stage {
    /// The time goes into the nonce, since a memory that was resumed twice has the same generator each time.
    fn asking(now: Time, rng: &mut SeededRng) -> Self {
        Self::Asking { nonce: rng.next_u64() ^ now.0, reported: BTreeSet::new(), next_challenge: Time(0) }
    }
}

impl Startup {
    pub fn new(now: Time, rng: &mut SeededRng) -> Self {
        Self { stage: Stage::asking(now, rng), reads_wait_for: None }
    }

    /// A node whose ledger is not live is at best catching up.
    pub fn readiness(&self, is_live: bool) -> Readiness {
        match self.stage {
            Stage::Asking { .. } => Readiness::Asking,
            Stage::Awake if is_live && self.reads_wait_for.is_none() => Readiness::Readable,
            Stage::Awake if is_live => Readiness::Writable,
            Stage::Awake | Stage::CatchingUp { .. } => Readiness::CatchingUp,
        }
    }

    /// Whether it has caught up with a quorum since it started, even if it has fallen behind again.
    pub fn is_awake(&self) -> bool {
        matches!(self.stage, Stage::Awake)
    }

    /// Whether its epoch was still open when it started, given the highest commit certificate that it has seen since.
    ///
    /// The commit that a quorum reported may have been the close, and only a ledger that has got there can tell. But
    /// leaders stop at the close, so a commit above all that was reported shows the same with no ledger.
    pub fn knows_that_epoch_went_on(&self, committed: Height) -> bool {
        match self.stage {
            Stage::Asking { .. } => false,
            Stage::CatchingUp { certified, .. } => committed > certified,
            Stage::Awake => true,
        }
    }

    /// What the last committee reported says nothing of how far the new one has got.
    pub fn begin_epoch(&mut self, now: Time, rng: &mut SeededRng) {
        self.reads_wait_for = None;
        if !self.is_awake() {
            self.ask_again(now, rng);
        }
    }

    /// The process may have been resumed from a snapshot of its memory, so what it concluded from reports is void.
    pub fn ask_again(&mut self, now: Time, rng: &mut SeededRng) {
        self.stage = Stage::asking(now, rng);
    }

    /// Challenges those of `peers` whose report is still wanted.
    pub fn challenge(&self, cx: &Context, mut peers: Vec<PublicKey>, out: &mut Outbox) {
        if let Stage::Asking { nonce, reported, .. } = &self.stage {
            peers.retain(|peer| cx.committee.seat_of(peer).is_some_and(|seat| !reported.contains(&seat)));
            out.send_all(peers, Message::Challenge { epoch: cx.epoch(), nonce: *nonce });
        }
    }

    /// Counts a report whose certificates have been observed. The nonce shows that it was made after we started.
    pub fn on_report(&mut self, cx: &Context, from: &PublicKey, nonce: u64) {
        if let Stage::Asking { nonce: asked, reported, .. } = &mut self.stage
            && *asked == nonce
            && *from != cx.me
        {
            reported.extend(cx.committee.seat_of(from));
        }
    }

    /// Returns true when a quorum has just reported. Until one has, it repeats the challenge.
    pub fn poll_quorum(&mut self, cx: &Context, safety: &Safety, peers: &Peers, out: &mut Outbox) -> bool {
        let Stage::Asking { reported, next_challenge, .. } = &mut self.stage else { return false };
        let own = safety.seat().filter(|_| safety.can_sign());
        if cx.committee.weigh(reported.iter().copied().chain(own)) < cx.committee.quorum() {
            if out.poll_every(cx.repeat_period(CHALLENGE_PERIOD), next_challenge) {
                self.challenge(cx, peers.connected_seats(cx), out);
            }
            return false;
        }
        let certified = safety.high_qc().vote_data.block.height;
        self.stage = Stage::CatchingUp { committed: safety.committed_height(), certified };
        self.reads_wait_for = Some(certified);
        out.reached(Milestone::Recovered);
        out.wake();
        true
    }

    /// The ledger is live and warm, and has committed this far.
    pub fn on_caught_up_to(&mut self, committed: Height) {
        if matches!(self.stage, Stage::CatchingUp { committed: reported, .. } if reported <= committed) {
            self.stage = Stage::Awake;
        }
    }

    /// Returns true when enough has just been committed that no receipt can be missing from the ledger.
    pub fn on_committed(&mut self, committed: Height) -> bool {
        self.reads_wait_for.take_if(|height| *height <= committed).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, node};

    /// A node that has just started, and has sent its first challenge.
    struct Scene {
        fixture: Fixture,
        startup: Startup,
        nonce: u64,
    }

    impl Scene {
        fn new(stakes: &[u64]) -> Self {
            let mut fixture = Fixture::with_stakes(stakes);
            fixture.connect_all();
            let mut scene = Self { startup: Startup::new(Time(0), &mut fixture.out.rng), fixture, nonce: 0 };
            assert!(!scene.poll());
            (_, scene.nonce) = scene.challenged();
            scene
        }

        fn awake() -> Self {
            let mut scene = Self::new(&[1; 4]);
            assert!(scene.has_quorum_with(&[1, 2, 3]));
            scene.startup.on_caught_up_to(Height(0));
            scene
        }

        fn poll(&mut self) -> bool {
            let Fixture { cx, safety, peers, out, .. } = &mut self.fixture;
            self.startup.poll_quorum(cx, safety, peers, out)
        }

        fn challenged(&mut self) -> (BTreeSet<PublicKey>, u64) {
            let [(to, Message::Challenge { nonce, .. })] = &self.fixture.sent()[..] else {
                panic!("not exactly one challenge")
            };
            (to.clone(), *nonce)
        }

        fn has_quorum_with(&mut self, reporters: &[u16]) -> bool {
            for &seat in reporters {
                self.startup.on_report(&self.fixture.cx, &node(seat), self.nonce);
            }
            self.poll()
        }

        fn readiness_in_next_epoch(mut self) -> Readiness {
            self.fixture.enter_next_epoch();
            self.startup.begin_epoch(self.fixture.cx.now, &mut self.fixture.out.rng);
            self.startup.readiness(true)
        }
    }

    #[test]
    fn a_quorum_of_the_stake_must_report_and_our_own_report_counts_at_once() {
        let mut scene = Scene::new(&[2, 1, 1, 3]);
        assert!(!scene.has_quorum_with(&[1, 2, 2, 9]));
        assert_eq!(scene.startup.readiness(true), Readiness::Asking);

        let mut scene = Scene::new(&[2, 1, 1, 3]);
        assert!(scene.has_quorum_with(&[3]));
        assert!(!scene.poll(), "a quorum is found only once");
    }

    #[test]
    fn our_own_report_counts_only_when_the_cosigner_has_confirmed_our_record() {
        let mut scene = Scene::new(&[1; 4]);
        scene.fixture.restart_safety();
        assert!(!scene.has_quorum_with(&[1, 2]));
        scene.fixture.advance(CHALLENGE_PERIOD * 1000);
        assert!(!scene.poll());
        scene.fixture.cosign();
        assert!(scene.poll());
    }

    #[test]
    fn a_quorum_of_the_others_is_enough_without_a_cosigner() {
        let mut scene = Scene::new(&[1; 4]);
        scene.fixture.restart_safety();
        assert!(scene.has_quorum_with(&[1, 2, 3]));
    }

    #[test]
    fn a_report_that_was_made_for_an_earlier_start_does_not_count() {
        let mut scene = Scene::new(&[1; 4]);
        scene.startup = Startup::new(Time(0), &mut scene.fixture.out.rng);
        assert!(!scene.has_quorum_with(&[1, 2, 3]));
    }

    #[test]
    fn the_challenge_is_repeated_to_those_who_have_not_reported() {
        let mut scene = Scene::new(&[1; 4]);
        scene.has_quorum_with(&[2]);
        assert!(scene.fixture.sent().is_empty());
        scene.fixture.advance(CHALLENGE_PERIOD);
        scene.poll();
        assert_eq!(scene.challenged(), ([1, 3].map(node).into(), scene.nonce));
    }

    #[test]
    fn votes_wait_for_the_reported_commit_and_reads_for_the_reported_high_qc() {
        let mut scene = Scene::new(&[1; 4]);
        let fixture = &mut scene.fixture;
        let first = fixture.block(1, fixture.tree.root(), &fixture.root_qc());
        let second = fixture.block(1, first.header().reference(), &fixture.root_qc());
        fixture.safety.observe_qc(&fixture.commit_qc(&first));
        fixture.safety.observe_qc(&fixture.qc(&second));
        assert!(scene.has_quorum_with(&[1, 2, 3]));

        assert_eq!(
            [2, 3].map(|height| scene.startup.knows_that_epoch_went_on(Height(height))),
            [false, true]
        );
        let readiness = [0, 1, 2].map(|committed| {
            scene.startup.on_caught_up_to(Height(committed));
            scene.startup.on_committed(Height(committed));
            scene.startup.readiness(true)
        });
        assert_eq!(readiness, [Readiness::CatchingUp, Readiness::Writable, Readiness::Readable]);
        assert_eq!(scene.startup.readiness(false), Readiness::CatchingUp);
    }

    #[test]
    fn a_new_epoch_needs_a_challenge_unless_the_node_was_awake() {
        assert_eq!(Scene::awake().readiness_in_next_epoch(), Readiness::Readable);

        let mut catching_up = Scene::new(&[1; 4]);
        assert!(catching_up.has_quorum_with(&[1, 2, 3]));
        assert_eq!(catching_up.readiness_in_next_epoch(), Readiness::Asking);
    }
}
