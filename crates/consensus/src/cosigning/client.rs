//! The node's side: what it has asked its cosigner, and the signatures that wait for the answer.
//!
//! It owns the stamps. It knows nothing of the safety rules, and is given the record whenever it needs one.

use epochal_protocol::{
    BlsMessage, Domain, Epoch, Hash, KeyOffer, Mask, Proposal, PublicKey, SignatureShare, Timeout, Vote,
    VotingKey,
};

use super::messages::{Answer, Batch, Fence, Half, NewHalf, Pairing, Reply, Request, Save};
use crate::signing_record::Stamp;
use crate::{Signed, SigningRecord};

/// How far a node has got with its cosigner.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Session {
    /// The node names no cosigner, and so only observes.
    Unpaired,
    /// It has yet to agree with its cosigner on the record.
    Opening,
    /// It may sign.
    Open,
    /// The cosigner's record was not sealed by this node.
    Foreign,
}

/// A signature that has not been released, and the message that the cosigner's half must sign too.
#[derive(Debug)]
pub(crate) struct Draft {
    /// There is none if the save only opens a term.
    pub signed: Option<Signed>,
    pub message: Option<BlsMessage>,
    /// The term that its save opens, in which proposals then need only a fence.
    pub term: Option<Fence>,
}

/// What the safety rules must act on.
#[derive(Debug)]
pub(crate) enum Outcome {
    Released(Vec<Signed>),
    /// The cosigner has been read, and gave the masks of the keys with these Ed25519 parts.
    Masks(Vec<(PublicKey, Mask)>),
    /// The cosigner has taken this record under a new life.
    Opened(Box<SigningRecord>),
    /// The cosigner still held this node's record when it was [checked](Client::check).
    Checked,
    /// The cosigner allows no more proposals in this one's view.
    TermEnded(Fence),
    /// Its half of the key that was asked for.
    Half(Box<NewHalf>),
}

#[derive(Debug)]
enum Phase {
    Reading,
    /// The cosigner holds this record, or none.
    Read(Option<Box<SigningRecord>>),
    /// The chosen record is on its way to the cosigner.
    Opening,
    Open,
    Foreign,
}

/// A request that has not been answered.
#[derive(Debug)]
struct Asked {
    request: Request,
    hash: Hash,
    is_sent: bool,
}

/// The one save that is in flight.
#[derive(Debug)]
struct Saving {
    asked: Asked,
    record: SigningRecord,
    drafts: Vec<Draft>,
    /// The pledges that must be on the node's own disk before it is sent, and before it is over.
    sent_after: u64,
    over_after: u64,
    /// The cosigner's shares, once it has answered.
    shares: Option<Vec<SignatureShare>>,
}

/// Numbers of pledges: the one that goes with a save, and the latest to change the keyring.
///
/// A save waits for the keyring, which holds the checkpoint. Otherwise a power cut could leave every cosigner in an epoch
/// whose checkpoint no node has.
#[derive(Clone, Copy)]
pub(crate) struct Pledges {
    pub next: u64,
    pub of_keyring: u64,
}

#[derive(Debug)]
pub(crate) struct Client {
    pairing: Option<Pairing>,
    phase: Phase,
    /// The stamp of the last batch that was begun, which every record on the node's own disk bears.
    stamp: Stamp,
    /// The highest life number that this node has used.
    life: u64,
    /// What the cosigner has last taken, and the halves that it then held.
    held: SigningRecord,
    halves: Vec<Half>,
    queued: Vec<Draft>,
    saving: Option<Saving>,
    /// Requests other than a save, each with the proposal that it is to release, if it is a fence.
    others: Vec<(Asked, Option<Proposal>)>,
    /// The term that this session has last asked the cosigner to open.
    term: Option<Fence>,
    /// The latest pledge that is known to be on the node's own disk.
    recorded: u64,
    /// A running hash of all checks and of the peers' challenges. A snapshot repeats any nonce that the node makes alone.
    nonce: Hash,
}

impl Asked {
    fn new(request: Request) -> Self {
        Self { hash: request.hash(), request, is_sent: false }
    }

    fn take_unsent(&mut self) -> Option<Request> {
        (!std::mem::replace(&mut self.is_sent, true)).then(|| self.request.clone())
    }
}

impl Client {
    pub fn new(pairing: Option<Pairing>, own: &SigningRecord) -> Self {
        let mut this = Self {
            pairing,
            phase: Phase::Reading,
            stamp: own.stamp,
            life: own.life,
            held: SigningRecord::before_any_epoch(),
            halves: Vec::new(),
            queued: Vec::new(),
            saving: None,
            others: Vec::new(),
            term: None,
            recorded: 0,
            nonce: Hash::ZERO,
        };
        this.reopen();
        this
    }

    pub fn pairing(&self) -> Option<&Pairing> {
        self.pairing.as_ref()
    }

    pub fn session(&self) -> Session {
        match self.phase {
            _ if self.pairing.is_none() => Session::Unpaired,
            Phase::Reading | Phase::Read(_) | Phase::Opening => Session::Opening,
            Phase::Open => Session::Open,
            Phase::Foreign => Session::Foreign,
        }
    }

    /// The stamp and the life number for a record on the node's own disk.
    pub fn stamps(&self) -> (Stamp, u64) {
        (self.stamp, self.life)
    }

    pub fn queued(&self) -> usize {
        self.queued.len()
    }

    pub fn halves(&self) -> &[Half] {
        &self.halves
    }

    /// The record that the cosigner has last taken.
    pub fn held(&self) -> &SigningRecord {
        &self.held
    }

    pub fn term(&self) -> Option<Fence> {
        self.term
    }

    /// Drops all that was not released, and reads the cosigner's record.
    fn reopen(&mut self) {
        self.term = None;
        (self.phase, self.saving, self.queued, self.others) = (Phase::Reading, None, Vec::new(), Vec::new());
        if self.pairing.is_some() {
            self.others.push((Asked::new(Request::Read), None));
        }
    }

    /// Queues a signature for the next batch.
    pub fn push(&mut self, draft: Draft) {
        // A timeout is signed again and again for as long as its view lasts.
        let is_same = |queued: &Draft| match (&queued.signed, &draft.signed) {
            (Some(Signed::Timeout(queued)), Some(Signed::Timeout(new))) => queued == new,
            _ => false,
        };
        if !self.queued.iter().any(is_same) {
            self.queued.push(draft);
        }
    }

    pub fn fence(&mut self, proposal: Proposal) {
        self.others.push((Asked::new(Request::Fence(Fence::of(&proposal.header))), Some(proposal)));
    }

    /// The term is over, so the proposals that still wait to be fenced are never released.
    pub fn drop_unsent_fences(&mut self) {
        self.others.retain(|(asked, fenced)| asked.is_sent || fenced.is_none());
    }

    /// Asks for the other half of a key.
    pub fn make_half(
        &mut self,
        key: VotingKey,
        offered_for: Epoch,
        offer: KeyOffer,
        introducer: Option<VotingKey>,
    ) {
        let introducer = introducer.map(Box::new);
        self.others.push((Asked::new(Request::MakeHalf { key, offered_for, offer, introducer }), None));
    }

    /// Whether the session is open, and no check is under way.
    pub fn can_check(&self) -> bool {
        matches!(self.phase, Phase::Open) && self.others.iter().all(|(asked, _)| !asked.request.is_read())
    }

    /// Reads the cosigner's record again. If that is not this node's latest, one of the two has gone back, and the session ends.
    pub fn check(&mut self) {
        if self.can_check() {
            self.nonce = Domain::COSIGNER_NONCE.digest(&self.nonce);
            self.others.push((Asked::new(Request::Check(self.nonce)), None));
        }
    }

    /// No answer from before this challenge will pass a check that begins after it.
    pub fn note_challenge(&mut self, peer: PublicKey, nonce: u64) {
        self.nonce = Domain::COSIGNER_NONCE.digest(&(self.nonce, peer, nonce));
    }

    /// Forgets what is of no use in a new epoch. A save that is in flight must still be seen through.
    pub fn end_epoch(&mut self) {
        self.queued.clear();
        self.others.retain(|(asked, _)| asked.request.is_read());
    }

    /// Whether [`Self::begin_save`] has anything to do.
    pub fn wants_save(&self, has_erasures: impl FnOnce() -> bool) -> bool {
        match self.phase {
            Phase::Read(_) => true,
            Phase::Open => self.saving.is_none() && (!self.queued.is_empty() || has_erasures()),
            _ => false,
        }
    }

    /// Begins the save that is [wanted](Self::wants_save), and returns whether the log must be synced with it. The caller
    /// must then make the pledge that `pledges` calls the next.
    pub fn begin_save(&mut self, own: SigningRecord, erase: Vec<VotingKey>, pledges: Pledges) -> bool {
        let (mut follows, mut sent_after, mut batch) = (self.held.stamp, pledges.of_keyring, None);
        let drafts = std::mem::take(&mut self.queued);
        let record = if let Phase::Read(theirs) = &mut self.phase {
            let theirs = theirs.take();
            follows = theirs.as_ref().map(|theirs| theirs.stamp).unwrap_or_default();
            // On a tie, the node's own may be the record of a batch that lost to another copy's.
            let chosen = theirs.filter(|theirs| theirs.stamp >= self.stamp).map_or(own, |theirs| *theirs);
            self.life = 1 + self.life.max(follows.life);
            (self.phase, sent_after) = (Phase::Opening, pledges.next);
            SigningRecord { stamp: Stamp { life: self.life, count: 0 }, ..chosen }
        } else if drafts.is_empty() {
            // The node's own record may be older than this one, which must not be replaced for the sake of an erasure.
            let closes = self.held.last_close.iter().chain(&own.last_close);
            let last_close = closes.max_by_key(|close| close.epoch).cloned();
            SigningRecord { stamp: follows.next(), last_close, ..self.held.clone() }
        } else {
            let messages = drafts.iter().filter_map(|draft| draft.message.clone()).collect();
            let term = drafts.iter().rev().find_map(|draft| draft.term);
            self.term = term.or(self.term);
            let key = own.signer.expect("the record names the key that has signed");
            batch = Some(Batch { key, epoch: own.epoch, messages, term });
            self.stamp = follows.next();
            SigningRecord { stamp: self.stamp, ..own }
        };
        let sealed = self.pairing.as_ref().expect("it has answered").seal(&record);
        let save = Save { follows, stamp: record.stamp, record: sealed, batch, erase };
        let vouches_for_log = drafts.iter().flat_map(|draft| &draft.signed).any(Signed::vouches_for_log);
        let asked = Asked::new(Request::Save(Box::new(save)));
        self.saving =
            Some(Saving { asked, record, drafts, sent_after, over_after: pledges.next, shares: None });
        vouches_for_log
    }

    /// The requests that are to be sent now. The cosigner answers a fence at once, so none is sent until both disks have its term.
    /// Nor may one overtake the last batch of the epoch before.
    pub fn take_requests(&mut self) -> Vec<Request> {
        let mut unreleased = self.queued.iter().chain(self.saving.iter().flat_map(|saving| &saving.drafts));
        let is_opening_term = unreleased.any(|draft| draft.term.is_some());
        let signed_in =
            self.saving.as_ref().filter(|saving| !saving.drafts.is_empty()).map(|it| it.record.epoch);
        let waits =
            |fenced: &Proposal| is_opening_term || signed_in.is_some_and(|it| it < fenced.header.epoch);
        let others = self.others.iter_mut().filter(|(_, fenced)| !fenced.as_ref().is_some_and(waits));
        let is_due = |saving: &&mut Saving| saving.shares.is_none() && saving.sent_after <= self.recorded;
        let save = self.saving.as_mut().filter(is_due).map(|saving| &mut saving.asked);
        others.map(|(asked, _)| asked).chain(save).filter_map(Asked::take_unsent).collect()
    }

    /// What was sent may have been lost, or may not have been looked at. A cosigner that was foreign may have been replaced,
    /// and any may have been restored, with halves that it had erased.
    pub fn resend(&mut self) {
        if matches!(self.phase, Phase::Foreign) {
            self.reopen();
        }
        if self.saving.is_none() {
            self.check();
        }
        let save = self.saving.as_mut().map(|saving| &mut saving.asked);
        self.others.iter_mut().map(|(asked, _)| asked).chain(save).for_each(|asked| asked.is_sent = false);
    }

    /// Whether a request that was sent has yet to be answered.
    pub fn awaits_answer(&self) -> bool {
        self.saving.as_ref().is_some_and(|saving| saving.asked.is_sent && saving.shares.is_none())
            || self.others.iter().any(|(asked, _)| asked.is_sent)
    }

    /// The node's own disk holds the pledge with this number, and all before it.
    pub fn on_recorded(&mut self, pledge: u64) -> Option<Outcome> {
        self.recorded = self.recorded.max(pledge);
        self.finish_save()
    }

    /// Takes an answer that the cosigner has signed. One to no open request is a duplicate.
    pub fn on_answer(&mut self, Answer { request, reply, .. }: Answer) -> Option<Outcome> {
        if reply == Reply::Busy {
            return None;
        }
        let is_answered = |saving: &&mut Saving| saving.asked.hash == request && saving.shares.is_none();
        if let Some(saving) = self.saving.as_mut().filter(is_answered) {
            match reply {
                Reply::Saved { shares, halves } => (saving.shares, self.halves) = (Some(shares), halves),
                _ => self.reopen(),
            }
            return self.finish_save();
        }
        let nth = self.others.iter().position(|(asked, _)| asked.hash == request)?;
        match (self.others.remove(nth), reply) {
            ((_, Some(proposal)), Reply::Done) => Some(Outcome::Released(vec![Signed::Proposal(proposal)])),
            ((_, Some(proposal)), _) => Some(Outcome::TermEnded(Fence::of(&proposal.header))),
            (
                (Asked { request: Request::Read | Request::Check(_), .. }, _),
                Reply::Held { record, halves, masks },
            ) => {
                let theirs = record.map(|sealed| self.pairing.as_ref()?.unseal(&sealed));
                if matches!(self.phase, Phase::Open) {
                    return self.finish_check(theirs.flatten(), halves);
                }
                self.phase = match theirs {
                    Some(None) => Phase::Foreign,
                    theirs => Phase::Read(theirs.flatten().map(Box::new)),
                };
                matches!(self.phase, Phase::Read(_)).then_some(Outcome::Masks(masks))
            }
            ((Asked { request: Request::MakeHalf { .. }, .. }, _), Reply::Half(half)) => {
                Some(Outcome::Half(half))
            }
            _ => None,
        }
    }

    fn finish_check(&mut self, theirs: Option<SigningRecord>, halves: Vec<Half>) -> Option<Outcome> {
        let is_theirs = |ours: &SigningRecord| Some(ours) == theirs.as_ref();
        if !is_theirs(&self.held) && !self.saving.as_ref().is_some_and(|saving| is_theirs(&saving.record)) {
            self.reopen();
            return None;
        }
        self.halves = halves;
        Some(Outcome::Checked)
    }

    fn finish_save(&mut self) -> Option<Outcome> {
        let is_over = |saving: &mut Saving| saving.shares.is_some() && saving.over_after <= self.recorded;
        let Saving { record, drafts, shares, .. } = self.saving.take_if(is_over)?;
        self.held = record;
        if matches!(self.phase, Phase::Opening) {
            self.phase = Phase::Open;
            return Some(Outcome::Opened(Box::new(self.held.clone())));
        }
        // The halves are not verified here, which would take a pairing for each vote. A false one only spoils this seat's.
        let mut shares = shares.into_iter().flatten();
        let complete = |draft: Draft| {
            let mut signed = draft.signed?;
            if let Signed::Vote(Vote { share, .. })
            | Signed::Timeout(Timeout { share: Some(share), .. })
            | Signed::Checkpoint { share, .. } = &mut signed
                && let Some(half) = shares.next()
            {
                *share = share.plus(&half)?;
            }
            Some(signed)
        };
        Some(Outcome::Released(drafts.into_iter().filter_map(complete).collect()))
    }
}
