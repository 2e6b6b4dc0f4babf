//! Trust as a whole: takes checkpoints from this node's own close, from peers and from strangers, and says which to follow.
//!
//! Every change to the [`Trust`] is made here, and is handed to the shell before anything that follows from it.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use epochal_ledger::Contact;
use epochal_protocol::{
    CertifiedCheckpoint, Checkpoint, Conflict, Hash, Height, Invalid, LedgerHead, LightClient, PublicKey,
    SeatIndex, Time, TrustError,
};

use super::checkpoints::{CheckpointFetcher, contradicts, leavers};
use super::hearing::{HEARING, Heard, Hearing, Wait};
use super::saved::Trust;
use super::strangers::Strangers;
use crate::context::Context;
use crate::outbox::Outbox;
use crate::peers::Peers;
use crate::{Action, Message, PeerStatus};

/// How long a certified checkpoint waits for the validator's own ledger to make it.
const OWN_CLOSE_PATIENCE: Duration = Duration::from_secs(1);

/// Owns the node's trust, and the checkpoints that it has been shown and has yet to follow.
pub(crate) struct TrustKeeper {
    trust: Trust,
    hearing: Hearing,
    strangers: Strangers,
    /// It starts afresh with each epoch.
    fetcher: CheckpointFetcher,
    /// The connected peers that follow a rival history, by their own account.
    rivals: BTreeSet<PublicKey>,
    has_halted: bool,
}

/// What this node knows at first hand of how its epoch ends, and what it has to lose.
#[derive(Clone, Copy, Debug)]
pub(crate) struct OwnClose {
    /// It holds a voting key.
    pub has_key: bool,
    /// The digest of the checkpoint that it has signed.
    pub signed: Option<Hash>,
    /// That, or else the digest of the one that its ledger has made.
    pub digest: Option<Hash>,
}

impl OwnClose {
    /// Whether a forged history could cost this node a key, and it has no checkpoint of its own to hold that against.
    fn must_hear_others(self) -> bool {
        self.has_key && self.digest.is_none()
    }
}

impl TrustKeeper {
    pub fn new(trust: Trust, now: Time) -> Self {
        Self {
            trust,
            hearing: Hearing::new(now),
            strangers: Strangers::default(),
            fetcher: CheckpointFetcher::default(),
            rivals: BTreeSet::new(),
            has_halted: false,
        }
    }

    // ---- Taking a checkpoint ----

    /// Returns the checkpoint if it begins the next epoch, which the node must then enter. One of an earlier epoch is held
    /// against the one that we know. `successor` makes the light client that starts from a checkpoint that we have signed.
    ///
    /// A checkpoint that we have signed is pinned. One that our ledger merely reached is not, since retired keys
    /// could have led us there, but that ledger can follow no other.
    pub fn take_checkpoint(
        &mut self,
        cx: &Context,
        own: OwnClose,
        certified: CertifiedCheckpoint,
        successor: impl FnOnce(&Checkpoint) -> Result<LightClient, Invalid>,
        out: &mut Outbox,
    ) -> Result<Option<CertifiedCheckpoint>, TrustError> {
        let (epoch, digest) = (certified.checkpoint.epoch(), certified.checkpoint.digest());
        let was_wary = self.trust.is_wary();
        if epoch == cx.epoch() && own.digest.is_some_and(|own| own != digest) {
            return Err(TrustError::Overruled { pinned: epoch });
        }
        if own.signed == Some(digest) {
            let certified = certified.verify(&cx.committee)?.into_inner();
            self.trust.pin_signed(&certified, successor(&certified.checkpoint)?);
            if was_wary {
                self.hearing.begin_anew(cx.now);
            }
            return Ok(Some(certified));
        }
        let heard = self.trust.hear(&certified, cx.now);
        if !was_wary && matches!(heard, Err(TrustError::Conflict(_))) {
            self.on_conflict(cx, out);
        }
        Ok(heard?.then_some(certified))
    }

    /// Keeps the reason why a checkpoint was not taken, for the operator.
    pub fn on_rejected(&mut self, error: &TrustError) {
        self.fetcher.on_rejected(error);
    }

    /// Deals with the peer whose checkpoint was not taken. Fails if that was false in itself.
    pub fn on_rejected_from(
        &mut self,
        now: Time,
        from: PublicKey,
        error: TrustError,
        peers: &mut Peers,
        out: &mut Outbox,
    ) -> Result<(), Invalid> {
        match error {
            // The ban spares us verifying it again and again.
            TrustError::Conflict(_) => {
                self.rivals.insert(from);
                peers.ban(&from, now);
            }
            TrustError::Invalid(invalid) => return Err(invalid),
            TrustError::Diverges { from: epoch } => CheckpointFetcher::ask_now(from, epoch, out),
            error => {
                if matches!(error, TrustError::Overruled { .. }) {
                    self.rivals.insert(from);
                }
                self.fetcher.on_rejected(&error);
            }
        }
        Ok(())
    }

    /// The ledger of a node without a seat has made the checkpoint with this digest.
    pub fn on_close(&mut self, digest: Hash, now: Time, out: &mut Outbox) {
        if self.trust.on_close(digest, now) {
            self.save(out);
        }
    }

    /// The node enters the epoch that the last checkpoint began.
    pub fn begin_epoch(&mut self, out: &mut Outbox) {
        self.save(out);
        self.fetcher = CheckpointFetcher::default();
        self.strangers.forget_stand_ins();
    }

    fn save(&self, out: &mut Outbox) {
        out.push(Action::Trust(Box::new(self.trust.clone())));
    }

    // ---- Conflicts ----

    fn meet_conflict(&mut self, cx: &Context, conflict: Arc<Conflict>, out: &mut Outbox) {
        self.trust.on_conflict(conflict);
        self.on_conflict(cx, out);
    }

    fn on_conflict(&mut self, cx: &Context, out: &mut Outbox) {
        self.hearing.on_conflict(cx.now);
        self.save(out);
        self.stop_if_in_conflict(cx, out);
    }

    /// An observer that cannot tell which history is true stops. A validator goes on and refuses reads, or else the keys
    /// of a retired committee could stop the sitting one. So does one that has lost its key, and waits for another.
    pub fn stop_if_in_conflict(&mut self, cx: &Context, out: &mut Outbox) {
        let Some(conflict) = self.trust.conflict().cloned() else { return };
        if cx.committee.seat_of(&cx.me).is_none() {
            self.has_halted = true;
            out.push(Action::Conflict(conflict));
        } else {
            tracing::error!("goes on voting, but serves no reads: {}", TrustError::Conflict(conflict));
        }
    }

    /// This follows [`Self::hear_strangers`], which has dropped the claims that waited at the conflict.
    pub fn let_wariness_lapse(&mut self, cx: &Context, peers: &Peers, out: &mut Outbox) {
        let Some(conflict) = self.trust.conflict().filter(|_| self.trust.is_wary()) else { return };
        let is_reassured = !self.trust.is_contested() && self.hearing.is_reassured(cx, peers);
        if is_reassured || self.trust.is_past(conflict) {
            self.trust.lapse();
            self.hearing.begin_anew(cx.now);
            self.save(out);
        }
    }

    // ---- Hearing peers ----

    /// A peer that is ahead, or on another branch, is asked for its checkpoints.
    pub fn on_peer_status(
        &mut self,
        cx: &Context,
        peer: PublicKey,
        status: PeerStatus,
        peers: &mut Peers,
        out: &mut Outbox,
    ) {
        self.hearing.on_status(peer, status.checkpoint);
        if status.checkpoint == cx.committee.checkpoint() {
            self.rivals.remove(&peer);
            return;
        }
        if contradicts(self.trust.light_client(), status) {
            self.rivals.insert(peer);
        }
        if let Some(from) = CheckpointFetcher::wanted_from(cx, self.trust.light_client(), status) {
            self.fetcher.ask(cx, peer, from, peers, out);
        }
    }

    /// A peer has sent a message of a later epoch, so it has the checkpoint that ends ours.
    pub fn on_later_epoch(&mut self, cx: &Context, peer: PublicKey, peers: &mut Peers, out: &mut Outbox) {
        self.fetcher.ask(cx, peer, cx.epoch(), peers, out);
    }

    pub fn on_disconnected(&mut self, peer: &PublicKey) {
        self.hearing.on_disconnected(peer);
        self.rivals.remove(peer);
    }

    pub fn fetch_checkpoints(&mut self, cx: &Context, out: &mut Outbox) {
        self.fetcher.poll(cx, out);
    }

    /// Keeps a peer's chain, from the end of this epoch on, until the others have been heard.
    pub fn hold(&mut self, from: PublicKey, chain: &[Arc<CertifiedCheckpoint>], now: Time) {
        self.hearing.hold(from, chain, now);
    }

    /// Drops what is left of that chain.
    pub fn dismiss(&mut self, from: &PublicKey) {
        self.hearing.dismiss(from);
    }

    /// Asks for what follows a page that has been taken. One that ends before the pinned checkpoint was fetched for the
    /// backfill, which goes the other way.
    pub fn ask_for_next_page(
        &self,
        cx: &Context,
        from: PublicKey,
        page: &[Arc<CertifiedCheckpoint>],
        out: &mut Outbox,
    ) {
        let followed = self.trust.light_client().pinned().epoch()..cx.epoch();
        if page.last().is_some_and(|last| followed.contains(&last.checkpoint.epoch())) {
            CheckpointFetcher::ask_for_next_page(from, page, out);
        }
    }

    /// Whether the checkpoints that peers have shown should wait for this validator's own ledger, which is about to commit `head`.
    ///
    /// It can then sign the checkpoint, which pins it. One that it only heard would leave its retired key on its disk, and the
    /// cosigner's, until the next close. The wait is no different from a slow link, and any other checkpoint ends it.
    pub fn awaits_own_close(&self, head: LedgerHead, out: &mut Outbox) -> bool {
        self.hearing.is_over()
            && self.hearing.shown_only(head).is_some_and(|came_at| !out.poll(came_at + OWN_CLOSE_PATIENCE))
    }

    /// The next checkpoint that has been heard out, and who showed it. `share_of` says which one a seat has signed.
    pub fn poll(
        &mut self,
        cx: &Context,
        own: OwnClose,
        share_of: impl Fn(SeatIndex) -> Option<Hash>,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Option<(PublicKey, Arc<CertifiedCheckpoint>)> {
        let wait = match own.must_hear_others() {
            false => Wait::NotAtAll,
            true if self.trust.is_wary() => Wait::ForEver,
            true => Wait::Briefly(self.strangers.shown(cx)),
        };
        self.hearing.poll_opening(cx, wait, peers, out);
        match self.hearing.poll(cx, wait, share_of, out)? {
            Heard::Checkpoint(from, certified) => Some((from, certified)),
            Heard::Conflict(conflict) => {
                self.meet_conflict(cx, conflict, out);
                None
            }
        }
    }

    /// Notes the highest commit that is known. Returns whether it has ended a stall, so that the seats must be pinged.
    pub fn on_commit(&mut self, cx: &Context, own: OwnClose, height: Height) -> bool {
        self.hearing.on_commit(cx, own.must_hear_others(), height)
    }

    /// The epoch that the node has entered may be over too. Returns whether the seats must be pinged.
    pub fn on_entered_epoch(&mut self, cx: &Context, own: OwnClose) -> bool {
        own.must_hear_others() && self.hearing.on_news(cx)
    }

    /// The node's clock has moved from `before` to `now`, and for `lost` of that time nobody could have contradicted it.
    pub fn on_time(&mut self, before: Time, now: Time, lost: Duration) {
        if !lost.is_zero() {
            self.hearing.postpone(lost);
            self.strangers.postpone(lost);
        }
        if now - before >= HEARING {
            self.hearing.ask_again(now);
            self.strangers.begin_anew(now);
        }
    }

    // ---- Hearing strangers ----

    pub fn on_stranger(
        &mut self,
        cx: &Context,
        own: OwnClose,
        from: PublicKey,
        message: Message,
        out: &mut Outbox,
    ) {
        if let Message::StandIn(proof) = &message {
            self.strangers.on_stand_in(cx, from, proof);
        }
        if !self.trust.is_wary()
            && let Err(conflict) =
                self.strangers.on_message(cx, (&self.trust, own.digest), (from, message), out)
        {
            self.meet_conflict(cx, conflict, out);
        }
    }

    /// Opens or shuts the door to strangers, and returns the chain that they have shown once it is heard out. Returns
    /// `None` while a peer's is pending, since that is heard out first.
    ///
    /// A node is alone if no quorum is connected, or if it `is_stalled`, since retired peers may hide a close. One that is
    /// wary waits for its seats, or for a digest.
    pub fn hear_strangers(
        &mut self,
        cx: &Context,
        own: OwnClose,
        is_stalled: bool,
        peers: &Peers,
        out: &mut Outbox,
    ) -> Option<Vec<Arc<CertifiedCheckpoint>>> {
        let committee = &cx.committee;
        let linked = peers.connected_seats(cx).into_iter().chain([cx.me]);
        let has_quorum =
            committee.weigh(linked.filter_map(|key| committee.seat_of(&key))) >= committee.quorum();
        let [is_alone, is_in_a_hearing] = [!has_quorum || is_stalled, !self.may_follow_epoch(cx, own)]
            .map(|holds| holds && !self.trust.is_wary());
        self.strangers.listen(cx.now, is_alone, is_in_a_hearing, out);
        (!self.hearing.is_pending()).then(|| self.strangers.poll(cx.now))
    }

    /// Lets in the strangers whose claims to stand in have been heard out, and returns whether there were any.
    pub fn let_in(&mut self, now: Time) -> bool {
        self.strangers.let_in(now)
    }

    // ---- Questions. They change nothing. ----

    pub fn trust(&self) -> &Trust {
        &self.trust
    }

    /// Whether a conflict has stopped the node.
    pub fn has_halted(&self) -> bool {
        self.has_halted
    }

    /// Whether the ledger may follow this epoch's certificates. Retired keys could have made them if the epoch is over.
    pub fn may_follow_epoch(&self, cx: &Context, own: OwnClose) -> bool {
        let has_closed = || self.strangers.shown(cx).is_some() || self.trust.is_contested();
        self.hearing.is_over() && !(has_closed() && own.must_hear_others())
    }

    /// Whether some committee has certified the end of this epoch, and the node has yet to follow.
    pub fn is_pending(&self) -> bool {
        self.hearing.is_pending()
    }

    /// Whether every peer should be pinged, so that it names its checkpoint.
    pub fn wants_to_hear(&self) -> bool {
        self.hearing.is_asking() || self.trust.is_wary()
    }

    /// Why the node cannot vouch that it follows the true history, if it cannot. A validator's trust is not asked for its
    /// age, since it will be renewed by the close that the validator is about to sign.
    pub fn why_in_conflict(&self, now: Time, has_seat: bool) -> Option<TrustError> {
        match self.trust.conflict() {
            Some(conflict) => Some(TrustError::Conflict(conflict.clone())),
            None if has_seat => None,
            None => self.trust.light_client().check(now).err(),
        }
    }

    /// Why the last checkpoint that was not taken was not.
    pub fn trouble(&self) -> Option<&str> {
        self.fetcher.trouble()
    }

    pub fn rivals(&self) -> &BTreeSet<PublicKey> {
        &self.rivals
    }

    /// The members that left at the last close, for a node that has no ledger to name its peers.
    pub fn leavers(&self, cx: &Context) -> Vec<Contact> {
        leavers(cx, &self.trust)
    }

    /// The strangers who have been let in to stand in for seats.
    pub fn stand_ins(&self, cx: &Context) -> impl Iterator<Item = Contact> {
        self.strangers.stand_ins(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{Fixture, next_checkpoint, node};

    const NO_CLOSE: OwnClose = OwnClose { has_key: true, signed: None, digest: None };

    /// A node at genesis, and two rival ends of its epoch.
    fn scene() -> (Fixture, TrustKeeper, [CertifiedCheckpoint; 2]) {
        let fixture = Fixture::new();
        let trust = Trust::new(CertifiedCheckpoint::clone(&fixture.cx.checkpoint)).unwrap();
        let rivals = [1, 2].map(|branch| next_checkpoint(&fixture.cx.checkpoint.checkpoint, branch));
        let keeper = TrustKeeper::new(trust, fixture.cx.now);
        (fixture, keeper, rivals)
    }

    fn take(
        fixture: &mut Fixture,
        keeper: &mut TrustKeeper,
        own: OwnClose,
        certified: &CertifiedCheckpoint,
    ) -> Result<bool, TrustError> {
        let successor = |signed: &Checkpoint| LightClient::renewed(signed.clone(), Time(0));
        let taken =
            keeper.take_checkpoint(&fixture.cx, own, certified.clone(), successor, &mut fixture.out)?;
        Ok(taken.is_some())
    }

    #[test]
    fn a_node_that_has_signed_one_close_takes_that_and_no_other() {
        let (mut fixture, mut keeper, [ours, other]) = scene();
        let digest = Some(ours.checkpoint.digest());
        let own = OwnClose { signed: digest, digest, ..NO_CLOSE };
        let overruled = TrustError::Overruled { pinned: fixture.cx.epoch() };
        assert_eq!(take(&mut fixture, &mut keeper, own, &other), Err(overruled));
        assert_eq!(take(&mut fixture, &mut keeper, own, &ours), Ok(true));
        assert_eq!(*keeper.trust().light_client().pinned(), ours.checkpoint);
    }

    #[test]
    fn a_conflict_is_saved_at_once_and_stops_an_observer_but_no_validator() {
        for (me, halts) in [(node(0), false), (node(9), true)] {
            let (mut fixture, mut keeper, [first, second]) = scene();
            fixture.cx.me = me;
            assert_eq!(take(&mut fixture, &mut keeper, NO_CLOSE, &first), Ok(true));
            assert!(matches!(
                take(&mut fixture, &mut keeper, NO_CLOSE, &second),
                Err(TrustError::Conflict(_))
            ));
            assert!(
                matches!(&fixture.out.take_actions()[0], Action::Trust(saved) if saved.conflict().is_some())
            );
            assert!(keeper.why_in_conflict(fixture.cx.now, true).is_some());
            assert_eq!(keeper.has_halted(), halts);
        }
    }

    #[test]
    fn a_checkpoint_that_one_peer_shows_waits_for_a_hearing_if_the_node_has_a_key_to_lose() {
        for has_key in [true, false] {
            let (mut fixture, mut keeper, [shown, _]) = scene();
            fixture.connect_all();
            keeper.hold(node(1), &[Arc::new(shown)], fixture.cx.now);
            let is_heard = [Duration::ZERO, HEARING].map(|wait| {
                fixture.advance(wait);
                let own = OwnClose { has_key, ..NO_CLOSE };
                keeper.poll(&fixture.cx, own, |_| None, &fixture.peers, &mut fixture.out).is_some()
            });
            assert_eq!(is_heard, [!has_key, has_key]);
        }
    }
}
