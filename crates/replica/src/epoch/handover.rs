//! From a committed close to a certified checkpoint. Everyone signs it and sends the share to everyone, and whoever holds
//! a quorum of shares moves on. No leader is involved, so none can hold the handover up.
//!
//! A vast committee first tries a way with fewer messages: shares go to each site's collectors, who send their sites the sum.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use epochal_protocol::{
    Certifiable, CertifiedCheckpoint, Checkpoint, Equivocation, Hash, Invalid, LightClient, PublicKey, Qc,
    QuorumSignature, SeatIndex, SignatureAggregator, SignatureShare, Time, View,
};

use crate::Message;
use crate::context::{Context, RESEND_PERIOD};
use crate::ordering::routes;
use crate::outbox::Outbox;
use crate::peers::Peers;

/// Validators may see the close in different views, so the checkpoint's collectors are those of a view that never comes.
const CLOSING_VIEW: View = View(0);

/// The signatures on this epoch's checkpoint.
#[derive(Debug, Default)]
pub(crate) struct Handover {
    closing: Option<Closing>,
    /// Each seat's first share, and those of them not yet counted. They may come before we see the close.
    shares: BTreeMap<SeatIndex, (Hash, SignatureShare)>,
    uncounted: Vec<SeatIndex>,
    /// Each collector's first sum of the shares, and the one that our cosigner kept, until it is verified.
    sums: BTreeMap<PublicKey, Option<QuorumSignature>>,
}

#[derive(Debug)]
struct Closing {
    aggregator: SignatureAggregator<Checkpoint>,
    digest: Hash,
    /// The certificate that commits the close. It goes with our share, for those who have yet to see it.
    commit_qc: Arc<Qc>,
    /// Our own share, once it is on record.
    share: Option<SignatureShare>,
    next_resend: Time,
    has_sent: bool,
    /// Made while we wait for the others' shares, since it takes a square root for each seat's key.
    successor: Option<LightClient>,
}

impl Closing {
    fn make_successor(&self) -> LightClient {
        LightClient::new(self.aggregator.subject().clone()).expect("the ledger seats a sound committee")
    }
}

impl Handover {
    /// Whether the epoch's close is committed.
    pub fn is_closing(&self) -> bool {
        self.closing.is_some()
    }

    /// What the next epoch will start from, once the close is committed.
    pub fn checkpoint(&self) -> Option<&Checkpoint> {
        self.closing.as_ref().map(|closing| closing.aggregator.subject())
    }

    /// The digest of a seat's first share. The share may be false, but the seat's own link has brought it.
    pub fn digest_of(&self, seat: SeatIndex) -> Option<Hash> {
        self.shares.get(&seat).map(|(digest, _)| *digest)
    }

    /// Our own ledger has committed the close, and has made this checkpoint.
    pub fn on_close(&mut self, checkpoint: Checkpoint, commit_qc: Arc<Qc>, now: Time) {
        assert!(self.closing.is_none(), "an epoch closes once");
        let (digest, aggregator) = (checkpoint.digest(), SignatureAggregator::new(checkpoint));
        self.closing = Some(Closing {
            aggregator,
            digest,
            commit_qc,
            share: None,
            next_resend: now,
            has_sent: false,
            successor: None,
        });
    }

    /// A light client that starts from the checkpoint which we have signed, and so holds the next committee.
    pub fn take_successor(&mut self, signed: &Checkpoint) -> Result<LightClient, Invalid> {
        let made = self.closing.as_mut().and_then(|closing| closing.successor.take());
        made.map_or_else(|| LightClient::new(signed.clone()), Ok)
    }

    /// Our share is on record, and may be sent.
    pub fn on_signed(&mut self, cx: &Context, digest: Hash, share: SignatureShare) {
        let closing = self.closing.as_mut().expect("a checkpoint is signed only once the close is committed");
        assert_eq!(closing.digest, digest);
        closing.share = Some(share);
        let seat = cx.committee.seat_of(&cx.me).expect("only a validator signs");
        self.on_share(cx, seat, digest, share);
    }

    /// Keeps a seat's first share. Another, for another digest, is returned as evidence that has yet to be checked.
    pub fn on_share(
        &mut self,
        cx: &Context,
        seat: SeatIndex,
        digest: Hash,
        share: SignatureShare,
    ) -> Option<Equivocation> {
        let Some(&first) = self.shares.get(&seat) else {
            self.shares.insert(seat, (digest, share));
            self.uncounted.push(seat);
            return None;
        };
        (first.0 != digest)
            .then(|| Equivocation::TwoCheckpoints(cx.epoch(), Box::new([first, (digest, share)])))
    }

    /// Keeps the first sum of each collector. Anyone else's would cost a pairing, however little stake it has.
    pub fn on_sum(&mut self, cx: &Context, peers: &Peers, from: PublicKey, quorum: QuorumSignature) {
        if cx.is_vast() && routes::collects(cx, peers, &from, CLOSING_VIEW) {
            self.sums.entry(from).or_insert(Some(quorum));
        }
    }

    /// Keeps the sum that this node had before it was restored.
    pub fn on_recorded_sum(&mut self, cx: &Context, quorum: &QuorumSignature) {
        self.sums.entry(cx.me).or_insert_with(|| Some(quorum.clone()));
    }

    fn certify(&mut self, cx: &Context, forgers: &mut BTreeSet<SeatIndex>) -> Option<CertifiedCheckpoint> {
        let closing = self.closing.as_mut()?;
        for quorum in self.sums.values_mut().filter_map(Option::take) {
            let (checkpoint, committee) = (closing.aggregator.subject(), &cx.committee);
            if committee.verify_stake(&checkpoint.message(committee), &quorum, committee.quorum()).is_ok() {
                return Some(checkpoint.certified_by(quorum));
            }
        }
        for seat in self.uncounted.drain(..) {
            let (digest, share) = &self.shares[&seat];
            if *digest == closing.digest
                && let Some(certified) = closing.aggregator.add(&cx.committee, seat, share, forgers)
            {
                return Some(certified.into_inner());
            }
        }
        None
    }

    /// Returns the certified checkpoint if the shares now make a quorum. Until they do, keeps sending ours.
    pub fn poll(
        &mut self,
        cx: &Context,
        peers: &Peers,
        forgers: &mut BTreeSet<SeatIndex>,
        out: &mut Outbox,
    ) -> Option<CertifiedCheckpoint> {
        let certified = self.certify(cx, forgers);
        let closing = self.closing.as_mut()?;
        if let Some(certified) = certified {
            if cx.is_vast() {
                let (quorum, commit_proof) = (certified.quorum.clone(), closing.commit_qc.as_ref().clone());
                out.send_all(
                    routes::served_in(cx, peers, CLOSING_VIEW),
                    Message::CheckpointSum { quorum, commit_proof },
                );
            }
            return Some(certified);
        }
        let share = closing.share?;
        let is_for_few = cx.is_vast() && !closing.has_sent;
        let period =
            if is_for_few { 2 * RESEND_PERIOD + cx.round_trip } else { cx.repeat_period(RESEND_PERIOD) };
        if out.poll_every(period, &mut closing.next_resend) {
            closing.has_sent = true;
            let to = match is_for_few {
                true => routes::all_collectors(cx, peers, CLOSING_VIEW).filter(|key| *key != cx.me).collect(),
                false => peers.connected(),
            };
            let commit_proof = Qc::clone(&closing.commit_qc);
            out.send_all(to, Message::CheckpointShare { digest: closing.digest, share, commit_proof });
        } else if closing.successor.is_none() {
            closing.successor = Some(closing.make_successor());
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use epochal_protocol::Certifiable;

    use super::*;
    use crate::testing::{Fixture, millis, next_checkpoint, node, voting_key};

    /// A validator, the checkpoint that its ledger will make, and another.
    struct Scene {
        fixture: Fixture,
        handover: Handover,
        forgers: BTreeSet<SeatIndex>,
        ours: Checkpoint,
        rival: Checkpoint,
    }

    impl Scene {
        fn new() -> Self {
            let mut fixture = Fixture::new();
            fixture.connect_all();
            let [ours, rival] =
                [0, 1].map(|branch| next_checkpoint(&fixture.cx.checkpoint.checkpoint, branch));
            let (handover, forgers) = Default::default();
            Self { fixture, handover, forgers, ours: ours.checkpoint, rival: rival.checkpoint }
        }

        fn close(&mut self) {
            let commit_qc = Arc::new(self.fixture.root_qc().into_inner());
            self.handover.on_close(self.ours.clone(), commit_qc, self.fixture.cx.now);
        }

        fn share(&self, seat: u16, checkpoint: &Checkpoint) -> SignatureShare {
            voting_key(seat).share(&checkpoint.message(&self.fixture.cx.committee))
        }

        fn receive(&mut self, seat: u16, checkpoint: Checkpoint) -> Option<Equivocation> {
            let share = self.share(seat, &checkpoint);
            self.handover.on_share(&self.fixture.cx, SeatIndex(seat), checkpoint.digest(), share)
        }

        fn sign(&mut self) {
            self.handover.on_signed(&self.fixture.cx, self.ours.digest(), self.share(0, &self.ours));
        }

        fn poll(&mut self) -> Option<CertifiedCheckpoint> {
            let Fixture { cx, peers, out, .. } = &mut self.fixture;
            self.handover.poll(cx, peers, &mut self.forgers, out)
        }
    }

    #[test]
    fn shares_that_came_before_the_close_count_with_our_own() {
        let mut scene = Scene::new();
        scene.receive(1, scene.ours.clone());
        scene.receive(2, scene.ours.clone());
        assert_eq!(scene.poll(), None);
        scene.close();
        assert_eq!(scene.poll(), None);
        scene.sign();
        let certified = scene.poll().unwrap().verify(&scene.fixture.cx.committee).unwrap();
        assert_eq!(certified.checkpoint, scene.ours);
    }

    #[test]
    fn a_share_for_another_checkpoint_is_left_out_without_being_verified() {
        let mut scene = Scene::new();
        scene.close();
        scene.sign();
        scene.receive(1, scene.rival.clone());
        scene.receive(2, scene.ours.clone());
        assert_eq!(scene.poll(), None);
        assert!(scene.forgers.is_empty());
        scene.receive(3, scene.ours.clone());
        assert!(scene.poll().is_some());
    }

    #[test]
    fn a_second_share_is_evidence_only_if_it_is_for_another_checkpoint() {
        let mut scene = Scene::new();
        assert_eq!(scene.receive(1, scene.ours.clone()), None);
        assert_eq!(scene.receive(1, scene.ours.clone()), None);
        let equivocation = scene.receive(1, scene.rival.clone()).unwrap();
        let evidence = epochal_protocol::Evidence { key: voting_key(1).public(), equivocation };
        assert_eq!(evidence.verify(scene.fixture.cx.committee.network()), Ok(()));
    }

    #[test]
    fn our_share_goes_to_every_peer_once_it_is_on_record_and_again_each_period() {
        let mut scene = Scene::new();
        let observer = node(9);
        scene.fixture.peers.on_connected(observer);
        scene.close();
        scene.poll();
        assert!(scene.fixture.sent().is_empty());

        scene.sign();
        for _ in 0..2 {
            scene.poll();
            let [(to, Message::CheckpointShare { .. })] = &scene.fixture.sent()[..] else {
                panic!("no share")
            };
            assert_eq!(*to, BTreeSet::from([node(1), node(2), node(3), observer]));
            scene.fixture.advance(RESEND_PERIOD - millis(1));
            scene.poll();
            assert!(scene.fixture.sent().is_empty());
            scene.fixture.advance(millis(1));
        }
    }
}
