//! Rule 5: how a signature gets out, by way of the node's disk and its [cosigner](crate::cosigning), and which keys the
//! record that they agree on allows to sign.

use epochal_protocol::{
    BareTimeout, BlsMessage, BlsSignature, Checkpoint, Endorsement, Epoch, Height, KeyOffer, PublicKey, Qc,
    QuorumSignature, Rank, SeededRng, Tc, View, VotingKey, VotingSecret,
};

use super::clearance::{Clearance, Settled};
use super::{Answering, Safety};
use crate::cosigning::client::{Draft, Outcome, Pledges};
use crate::cosigning::offline::{ask, split_key};
use crate::cosigning::{Answer, Error, Fence, Half, Request, Session};
use crate::signing_record::{CloseSignature, LastSigned};
use crate::{Pledge, Recorded, Signed, SigningRecord, Standby, ViewCertificate};

/// From this protocol version, an epoch's first leader opens its term with its signature on the checkpoint.
const TERM_AHEAD_FROM_VERSION: u32 = 4;

/// What has come of an answer or of a write.
#[derive(Debug, Default)]
pub struct Progress {
    /// The signatures that may now be sent.
    pub released: Vec<Signed>,
    /// Whether a session has just opened, which may have changed the record and the view.
    pub has_opened: bool,
    /// Whether a [check](Safety::check_record) has just passed.
    pub is_checked: bool,
}

impl Safety {
    /// Begins the next save, if one is due. Its pledge must go to the disk after all earlier ones.
    pub fn take_pledge(&mut self) -> Option<Pledge> {
        if !self.client.wants_save(|| self.spent_halves().next().is_some()) {
            return None;
        }
        let next = self.pledges + 1;
        let pledges =
            Pledges { next, of_keyring: if self.keyring_changed { next } else { self.keyring_pledge } };
        let erase = if self.session() == Session::Open { self.spent_halves().collect() } else { Vec::new() };
        let vouches_for_log = self.client.begin_save(self.record(), erase, pledges);
        Some(Pledge { vouches_for_log, ..self.save() })
    }

    /// The requests that are to be sent to the cosigner now.
    pub fn take_requests(&mut self) -> Vec<Request> {
        self.client.take_requests()
    }

    /// Makes every unanswered request due again.
    pub fn resend_requests(&mut self) {
        self.client.resend();
    }

    /// Whether [`Self::check_record`] would begin a new check.
    pub fn can_check_record(&self) -> bool {
        self.client.can_check()
    }

    /// Ties every later check to a peer's challenge, so that the cosigner can have answered it only after that was made.
    pub fn note_challenge(&mut self, peer: PublicKey, nonce: u64) {
        self.client.note_challenge(peer, nonce);
    }

    /// Asks the cosigner whether this node's record is still the latest. A memory that was resumed has no other way to know.
    pub fn check_record(&mut self) {
        self.client.check();
    }

    /// A pledge is on the node's own disk.
    pub fn on_recorded(&mut self, Recorded(pledge): Recorded) -> Progress {
        let outcome = self.client.on_recorded(pledge);
        self.on_outcome(outcome)
    }

    /// Takes an answer, unless the paired cosigner has not signed it.
    pub fn on_cosigned(&mut self, answer: Answer) -> Option<Progress> {
        self.client.pairing().filter(|pairing| pairing.has_signed(&answer))?;
        let outcome = self.client.on_answer(answer);
        Some(self.on_outcome(outcome))
    }

    fn on_outcome(&mut self, outcome: Option<Outcome>) -> Progress {
        let mut progress = Progress::default();
        match outcome {
            None => {}
            Some(Outcome::Released(released)) => progress.released = released,
            Some(Outcome::Masks(masks)) => {
                self.keyring.take_masks(&masks);
                // A key may be on the disk in another form than the protocol version now calls for.
                self.keyring_changed |= !masks.is_empty();
            }
            Some(Outcome::Opened(chosen)) => {
                self.open(*chosen);
                progress.has_opened = true;
            }
            Some(Outcome::Checked) => progress.is_checked = true,
            Some(Outcome::TermEnded(fence)) => {
                let refused = self.last_signed.proposal.as_mut().filter(|rank| rank.view == fence.view);
                refused.into_iter().for_each(forbid_more);
            }
            Some(Outcome::Half(half)) => self.on_half(&half),
        }
        progress
    }

    fn open(&mut self, chosen: SigningRecord) {
        let signed_in = self.client.halves().iter().map(|half| (half.key, half.signed_in)).collect();
        self.clearance = Some(Clearance { signed_in, ahead: Some(chosen) });
        // Whatever this epoch's record held that the chosen one lacks was never released.
        (self.last_signed, self.signer) = (LastSigned::default(), None);
        (self.has_inherited_close, self.has_signed_checkpoint) = (false, false);
        self.answering.iter_mut().for_each(Answering::ask_again);
        self.reach_record();
    }

    /// Takes up the chosen record, if the node has reached its epoch.
    pub(super) fn reach_record(&mut self) {
        let epoch = self.committee.epoch();
        let ahead = self.clearance.as_mut().map(|clearance| &mut clearance.ahead);
        if let Some(record) = ahead.and_then(|ahead| ahead.take_if(|record| record.epoch <= epoch)) {
            self.take_up(record);
        }
    }

    /// Goes on from a record, if it is of this epoch.
    pub(super) fn take_up(&mut self, record: SigningRecord) {
        let has_signed_close = record.last_signed.checkpoint.is_some();
        if has_signed_close && record.epoch.next() == self.committee.epoch() {
            self.give_up_first_view();
        }
        if record.epoch != self.committee.epoch() {
            return;
        }
        self.has_inherited_close = has_signed_close;
        if record.began == self.committee.checkpoint() {
            (self.last_signed, self.signer) = (record.last_signed, record.signer);
            // Only a view's first proposal is sure to be on disk.
            self.last_signed.proposal.iter_mut().for_each(forbid_more);
            record.certificates.into_iter().for_each(|certificate| self.observe_recorded(certificate));
            self.confirmed = self.high_qc.rank();
        } else if record.is_unused()
            && let Some(seat) =
                self.committee.indices().find(|&seat| Some(self.committee[seat].voting_key) == record.signer)
        {
            // The record is of a rival history, but its timeout holds in this one too.
            self.last_signed.timeout =
                record.last_signed.timeout.map(|timeout| BareTimeout { seat, ..timeout });
            self.signer = record.signer;
        }
    }

    /// The term that this node may open ahead for the epoch after this checkpoint, if it has the key of the first leader. The
    /// release before version 4 would not know to give that view up.
    pub(super) fn term_after(&self, checkpoint: &Checkpoint) -> Option<Fence> {
        let (epoch, view) = (checkpoint.epoch().next(), View(1));
        let leads = self.keyring.secret(&checkpoint.next_leader(view)?.voting_key).is_some();
        (leads && checkpoint.next_version >= TERM_AHEAD_FROM_VERSION).then(|| Fence {
            epoch,
            view,
            block: checkpoint.root(),
        })
    }

    /// An earlier life has recorded the close that began this epoch, and may have proposed in its first view with no record.
    pub(super) fn give_up_first_view(&mut self) {
        if let Some(Fence { view, .. }) = self.term_after(&self.checkpoint().checkpoint) {
            self.last_signed.proposal = Some(Rank { view, height: Height(u64::MAX) });
        }
    }

    fn observe_recorded(&mut self, certificate: ViewCertificate) {
        const OURS: &str = "only verified certificates are recorded";
        match certificate {
            ViewCertificate::Qc(qc) => self.observe_qc(&Qc::clone(&qc).verify(&self.committee).expect(OURS)),
            ViewCertificate::Tc(tc) => self.observe_tc(Tc::clone(&tc).verify(&self.committee).expect(OURS)),
        }
    }

    /// Whether the record covers all that this key has signed in this epoch or later. It is `None` if the cosigner lacks
    /// the key's half, or has not been asked yet.
    pub(super) fn is_covered(&self, key: VotingKey) -> Option<bool> {
        let (signed_in, epoch) = (*self.clearance.as_ref()?.signed_in.get(&key)?, self.committee.epoch());
        Some(signed_in < epoch || (signed_in == epoch && self.signer == Some(key)))
    }

    /// Whether a key is of no use, although the node has its half. Before the first session nothing speaks against it.
    pub(super) fn is_barred(&self, key: VotingKey) -> bool {
        let Some(Clearance { ahead, .. }) = &self.clearance else { return false };
        // A signature here would replace the record of a key that the node will need when it gets there.
        let spoils =
            |record: &SigningRecord| record.signer.is_some_and(|key| self.keyring.secret(&key).is_some());
        self.is_covered(key) != Some(true)
            || self.keyring.secret(&key).is_some_and(VotingSecret::is_masked)
            || ahead.as_ref().is_some_and(spoils)
    }

    /// The cosigner's halves whose other halves are gone, because a pinned checkpoint has retired them or the keyring had no
    /// room for them. They are named by the cosigner's own list, so none is missed after a crash or a restore.
    fn spent_halves(&self) -> impl Iterator<Item = VotingKey> {
        let Settled { begins, seated } = &self.settled;
        let full_since = self.keyring.full_since();
        let had_no_room = move |half: &Half| {
            full_since
                .is_some_and(|since| since < half.offered_for && half.offered_for <= self.committee.epoch())
                && self.committee.seats().iter().all(|seat| seat.voting_key != half.key)
        };
        let halves =
            self.client.halves().iter().filter(move |half| half.offered_for <= *begins || had_no_room(half));
        halves.map(|half| half.key).filter(|key| {
            self.keyring.secrets().all(|secret| secret.public() != *key) && !seated.contains(key)
        })
    }

    /// Queues a signature by `key`, of which the record must already know.
    pub(super) fn draft(&mut self, key: VotingKey, signed: Signed, message: Option<BlsMessage>) {
        self.draft_opening(key, Draft { signed: Some(signed), message, term: None });
    }

    /// The same for one that may open a term.
    pub(super) fn draft_opening(&mut self, key: VotingKey, draft: Draft) {
        self.signer = Some(key);
        self.client.push(draft);
    }

    /// Saves the record on the node's own disk. That releases no vote, and needs no cosigner.
    pub fn save(&mut self) -> Pledge {
        self.pledges += 1;
        let keyring = std::mem::take(&mut self.keyring_changed).then(|| Box::new(self.keyring.clone()));
        if keyring.is_some() {
            self.keyring_pledge = self.pledges;
        }
        let signed = Signed::Recorded(Recorded(self.pledges));
        Pledge { keyring, record: Box::new(self.record()), signed, vouches_for_log: true }
    }

    fn record(&self) -> SigningRecord {
        let (stamp, life) = self.client.stamps();
        SigningRecord {
            epoch: self.committee.epoch(),
            certificates: self.certificates(),
            last_signed: self.last_signed.clone(),
            began: self.committee.checkpoint(),
            signer: self.signer,
            stamp,
            life,
            last_close: CloseSignature::of(self.checkpoint()),
        }
    }

    /// The signature on the checkpoint that ends this epoch, if a later copy of this node left it with the cosigner. That
    /// copy may have followed another history, so the caller must verify it.
    pub fn recorded_close(&self) -> Option<&QuorumSignature> {
        let close = self.client.held().last_close.as_ref()?;
        (close.epoch == self.committee.epoch()).then_some(&close.quorum)
    }

    /// The key of the cosigner with which this node is paired.
    pub fn cosigner(&self) -> Option<PublicKey> {
        self.client.pairing().map(|pairing| pairing.cosigner)
    }

    /// How far this node has got with its cosigner.
    pub fn session(&self) -> Session {
        self.client.session()
    }

    /// How many signatures wait for the next batch.
    pub fn waiting_signatures(&self) -> usize {
        self.client.queued()
    }

    /// Whether a request that was sent to the cosigner has yet to be answered.
    pub fn awaits_cosigner(&self) -> bool {
        self.client.awaits_answer()
    }

    /// Does all that is due, one step at a time, and returns what is released. It is for a node that is stopped.
    pub fn settle<E>(
        &mut self,
        mut exchange: impl FnMut(&Request) -> Result<Answer, E>,
        mut persist: impl FnMut(Pledge) -> Result<Vec<Signed>, E>,
    ) -> Result<Vec<Signed>, Error<E>> {
        let pairing = self.client.pairing().ok_or(Error::Invalid)?.clone();
        let mut released = Vec::new();
        loop {
            let persisted = self.take_pledge().map(&mut persist).transpose().map_err(Error::Io)?;
            for signed in persisted.iter().flatten() {
                if let Signed::Recorded(recorded) = signed {
                    released.extend(self.on_recorded(*recorded).released);
                }
            }
            let requests = self.take_requests();
            if persisted.is_none() && requests.is_empty() {
                return if self.session() == Session::Open { Ok(released) } else { Err(Error::Foreign) };
            }
            for request in requests {
                let outcome = self.client.on_answer(ask(&pairing, &request, &mut exchange)?);
                released.extend(self.on_outcome(outcome).released);
            }
        }
    }

    /// Stops voting for good, after a disaster: erases both halves of every voting key, and makes a key for a recovery
    /// checkpoint to name. It returns that key, its proof of possession and, unless the key is whole, the cosigner's
    /// endorsement. A second call keeps the key.
    ///
    /// The erasure is a compare-and-set, so the record covers all that the [erased keys](Standby::erased) ever signed.
    pub fn stand_down<E>(
        &mut self,
        rng: &mut SeededRng,
        mut exchange: impl FnMut(&Request) -> Result<Answer, E>,
        mut persist: impl FnMut(Pledge) -> Result<Vec<Signed>, E>,
    ) -> Result<(Standby, BlsSignature, Option<Endorsement>), Error<E>> {
        self.settle(&mut exchange, &mut persist)?;
        let pairing = self.client.pairing().expect("it has answered").clone();
        let (network, next) = (self.committee.network(), self.committee.epoch().next());
        let kept = self.keyring.standby().map(|standby| standby.secret.clone());
        // Only the cosigner that an earlier call used has the other half of that call's key.
        let kept = kept.filter(|secret| self.is_covered(secret.public()).is_some());
        let is_same_cosigner = kept.is_some();
        let (secret, possession, endorsement) = match kept {
            Some(whole) if whole.other_half().is_none() => {
                (whole.clone(), whole.prove_offer(network, self.node_key), None)
            }
            kept => {
                let secret = kept.unwrap_or_else(|| VotingSecret::generate(rng));
                let offer = (next, KeyOffer::Recovery(network, self.node_key));
                let (secret, possession, endorsement) = split_key(&pairing, &secret, offer, &mut exchange)?;
                (secret, possession, Some(endorsement))
            }
        };
        let mut keyring = self.keyring.clone();
        let is_behind = self.clearance.as_ref().is_some_and(|clearance| clearance.ahead.is_some());
        let standby =
            keyring.stand_down(secret, is_same_cosigner && !is_behind, |key| self.is_covered(key)).clone();
        (self.keyring, self.keyring_changed) = (keyring, true);
        self.settled = Settled { begins: Epoch(u64::MAX), seated: Vec::new() };
        persist(self.save()).map_err(Error::Io)?;
        self.settle(exchange, persist)?;
        Ok((standby, possession, endorsement))
    }
}

/// Counts every height of a proposal's view as signed.
fn forbid_more(proposal: &mut Rank) {
    proposal.height = Height(u64::MAX);
}
