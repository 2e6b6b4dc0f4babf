//! The safety rules, and the only code that signs with a voting key. The crate's documentation numbers them.

use std::sync::Arc;

use epochal_protocol::{
    Ballot, Certifiable, CertifiedCheckpoint, Checkpoint, Commit, Committee, Entropy, Epoch, Header, Height,
    MemberId, Operation, Proposal, PublicKey, Qc, Rank, Request, RequestId, SeatIndex, SecretKey, Sender,
    Sequence, Tc, Timeout, Verified, View, Vote, VotingKey, VotingSecret,
};

use crate::record::Said;
use crate::{Chain, Keyring, Link, Opening, Pledge, Record, Signed};

/// Why something was not signed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Abstain {
    #[error("no seat in this epoch, or no key for it")]
    NoKey,
    #[error("not of the current epoch and view")]
    OtherView,
    #[error("already timed out in this view")]
    TimedOut,
    #[error("the justify is unverified, or certifies no ancestor")]
    StrayJustify,
    #[error("not a descendant of the last vote, or that vote ended the term")]
    ForsakesLastVote,
    #[error("not a descendant of a proper first block of the view")]
    ImproperStart,
    #[error("the justified block has not been executed")]
    NotExecuted,
    #[error("something else was already signed in its place")]
    AlreadySigned,
}

fn unless(holds: bool, why: Abstain) -> Result<(), Abstain> {
    if holds { Ok(()) } else { Err(why) }
}

/// One node's place in one epoch. An observer has one too, without a key.
pub struct Safety {
    committee: Arc<Committee>,
    node_key: PublicKey,
    keyring: Keyring,
    keyring_changed: bool,
    opening: Opening,
    high_qc: Verified<Qc>,
    seal: Option<Verified<Qc>>,
    /// The lowest justify that some TC of the view before allows this view's first block.
    floor: Option<Rank>,
    said: Said,
    /// No QC up to this rank may be confirmed: one was, or may have been before a restart.
    confirmed: Rank,
}

impl Safety {
    /// Resumes under `checkpoint`, which seated `committee` and is no older than the keyring's.
    pub fn resume(
        checkpoint: CertifiedCheckpoint,
        committee: Arc<Committee>,
        node_key: PublicKey,
        saved: Option<(Keyring, Record)>,
    ) -> Self {
        // A record from later than its keyring cannot say what was signed in between.
        let usable = |(keyring, record): &(Keyring, Record)| {
            let kept = &keyring.checkpoint().checkpoint;
            let follows = kept.epoch() < checkpoint.checkpoint.epoch() || *kept == checkpoint.checkpoint;
            follows && record.epoch <= kept.epoch().next()
        };
        let blank = || (Keyring::empty(checkpoint.clone()), Record::before_any_epoch());
        let (mut keyring, record) = saved.filter(usable).unwrap_or_else(blank);
        keyring.move_to(checkpoint);
        let mut safety = Self::begin(committee, node_key, keyring);
        if record.epoch == safety.committee.epoch() {
            safety.said = record.said;
            // The record of one proposal stands for any that followed it in its view.
            safety.said.proposal.iter_mut().for_each(|rank| rank.height = Height(u64::MAX));
            for certificate in record.certificates {
                safety.observe_recorded(certificate);
            }
            safety.confirmed = safety.high_qc.rank();
        }
        safety
    }

    /// Moves on to a later epoch. The next pledge records the checkpoint and erases the keys that it retires.
    pub fn begin_epoch(&mut self, checkpoint: CertifiedCheckpoint, committee: Arc<Committee>) {
        assert!(committee.epoch() > self.committee.epoch(), "the record never moves back");
        self.keyring.move_to(checkpoint);
        *self = Self::begin(committee, self.node_key, self.keyring.clone());
    }

    /// Notes that this validator's own ledger reached the close of its epoch. The next epoch's first pledge records it.
    pub fn sit_through_close(&mut self) {
        self.keyring.sat_through = self.committee.epoch();
    }

    fn begin(committee: Arc<Committee>, node_key: PublicKey, keyring: Keyring) -> Self {
        let high_qc = Qc::root(&committee);
        let opening = Opening::Qc(Arc::new(Qc::clone(&high_qc)));
        let said = Said::default();
        Self {
            committee,
            node_key,
            keyring,
            keyring_changed: true,
            opening,
            high_qc,
            seal: None,
            floor: None,
            said,
            confirmed: Rank::default(),
        }
    }

    fn observe_recorded(&mut self, certificate: Opening) {
        const OURS: &str = "only verified certificates are recorded";
        match certificate {
            Opening::Qc(qc) => self.observe_qc(&Qc::clone(&qc).verify(&self.committee).expect(OURS)),
            Opening::Tc(tc) => self.observe_tc(Tc::clone(&tc).verify(&self.committee).expect(OURS)),
        }
    }

    /// Rule 4: certificates, and nothing else, move the view.
    pub fn observe_qc(&mut self, qc: &Verified<Qc>) {
        assert_eq!(qc.ballot.epoch, self.committee.epoch());
        if qc.ballot.commits.is_some_and(|commit| commit.block.height > self.sealed_height()) {
            self.seal = Some(qc.clone());
        }
        if qc.rank() > self.high_qc.rank() {
            self.high_qc = qc.clone();
            self.enter(Opening::Qc(Arc::new(Qc::clone(qc))));
        }
    }

    pub fn observe_tc(&mut self, tc: Verified<Tc>) {
        self.observe_qc(&tc.high_qc());
        let (opens, floor) = (tc.view.next(), tc.highest_reported());
        self.enter(Opening::Tc(Arc::new(tc.into_inner())));
        if opens == self.view() && self.lowers_floor(floor) {
            self.floor = Some(floor);
        }
    }

    fn enter(&mut self, opening: Opening) {
        if opening.view() > self.view() {
            (self.opening, self.floor) = (opening, None);
        }
    }

    /// Rules 1, 2 and 3.
    pub fn vote(&mut self, chain: &Chain, link: &Link) -> Result<Pledge, Abstain> {
        let header = link.header();
        let justified = header.justify.ballot.block;
        self.is_open(header)?;
        unless(header.justify.rank() <= self.high_qc.rank(), Abstain::StrayJustify)?;
        unless(chain.descends(link.at, justified), Abstain::StrayJustify)?;
        if let Some(before) = self.last_vote() {
            unless(!before.last && chain.descends(link.at, before.block), Abstain::ForsakesLastVote)?;
        }
        unless(self.starts_properly(chain, link), Abstain::ImproperStart)?;
        let commits = if header.justify.ballot.view == header.view {
            Some(Commit {
                block: justified,
                statement: chain.statement(justified).ok_or(Abstain::NotExecuted)?,
            })
        } else {
            None
        };

        let ballot =
            Ballot { epoch: header.epoch, view: header.view, block: link.at, last: header.last, commits };
        let share = self.key()?.1.share(&ballot.message(&self.committee));
        self.said.vote = Some(ballot);
        Ok(self.pledge(Signed::Vote(Vote { ballot, share })))
    }

    /// Rule 3. Every timeout that follows, in the block's view or a later one, will report this QC or a higher.
    pub fn confirm(&mut self, chain: &Chain) -> Result<Pledge, Abstain> {
        let Ballot { view, block, .. } = self.high_qc.ballot;
        unless(self.high_qc.rank() > self.confirmed, Abstain::AlreadySigned)?;
        unless(self.said.timeout.is_none_or(|timeout| timeout.view < view), Abstain::TimedOut)?;
        let statement = chain.statement(block).ok_or(Abstain::NotExecuted)?;

        let ballot = Ballot { commits: Some(Commit { block, statement }), ..self.high_qc.ballot };
        let share = self.key()?.1.share(&ballot.message(&self.committee));
        self.confirmed = ballot.rank();
        Ok(self.pledge(Signed::Vote(Vote { ballot, share })))
    }

    /// Rule 2. Where an ancestor in the view is certified, those who voted for it have checked the rest.
    fn starts_properly(&self, chain: &Chain, link: &Link) -> bool {
        let view = self.view();
        chain.ancestry(link.at).take_while(|link| link.header().view == view).any(|link| {
            let justify = &link.header().justify.ballot;
            if justify.view == view {
                return chain.descends(link.at, justify.block);
            }
            let after_last = justify.last && justify.view.next() == view;
            let after_timeout = self.floor.is_some_and(|floor| justify.rank() >= floor);
            link.parent() == justify.block && (after_last || after_timeout)
        })
    }

    /// A leader signs at most one block at each height of its view.
    pub fn propose(&mut self, header: Header) -> Result<Pledge, Abstain> {
        let proposal = self.sign_block(header)?;
        Ok(self.pledge(Signed::Proposal(proposal)))
    }

    /// Rule 5. Once a pledge has given up one proposal of this view, the rest need not wait for the disk: after a
    /// restart, that record forbids the whole view.
    pub fn propose_after(&mut self, redeemed: &Proposal, header: Header) -> Result<Proposal, Abstain> {
        let term = |header: &Header| (header.epoch, header.view);
        unless(term(&redeemed.header) == term(&header), Abstain::OtherView)?;
        unless(self.said.proposal.is_some_and(|rank| rank.view == header.view), Abstain::OtherView)?;
        self.sign_block(header)
    }

    fn sign_block(&mut self, header: Header) -> Result<Proposal, Abstain> {
        self.is_open(&header)?;
        unless(self.said.proposal < Some(header.rank()), Abstain::AlreadySigned)?;
        let proposal = Proposal::sign(self.committee.network(), header, self.key()?.1);
        self.said.proposal = Some(proposal.header.rank());
        Ok(proposal)
    }

    /// Rule 4. Asked again in the same view, it gives the same timeout.
    pub fn time_out(&mut self) -> Result<Pledge, Abstain> {
        let (seat, key) = self.key()?;
        let sign = || Timeout::sign(&self.committee, seat, key, self.view(), self.high_qc.rank());
        let timeout = self.timeout().unwrap_or_else(sign);
        self.said.timeout = Some(timeout);
        Ok(self.pledge(Signed::Timeout(timeout)))
    }

    /// The caller has seen the close committed. One epoch gets one checkpoint.
    pub fn sign_checkpoint(&mut self, checkpoint: &Checkpoint) -> Result<Pledge, Abstain> {
        let (epoch, digest) = (checkpoint.epoch(), checkpoint.digest());
        unless(epoch == self.committee.epoch(), Abstain::OtherView)?;
        unless(self.said.checkpoint.is_none_or(|signed| signed == digest), Abstain::AlreadySigned)?;
        let share = self.key()?.1.share(&checkpoint.message(&self.committee));
        self.said.checkpoint = Some(digest);
        Ok(self.pledge(Signed::Checkpoint { epoch, digest, share }))
    }

    /// Answers this epoch's roll call: with the same answer as before, or else with a fresh key, which
    /// is then returned too.
    pub fn answer(
        &mut self,
        member: MemberId,
        node_key: &SecretKey,
        entropy: &mut Entropy,
    ) -> (Pledge, Option<VotingKey>) {
        let (network, epoch) = (self.committee.network(), self.committee.epoch());
        if let Some(answer) = self.keyring.answer_for(epoch.next()) {
            return (self.pledge(Signed::Answer(answer.clone())), None);
        }
        let secret = VotingSecret::generate(entropy);
        let (key, possession) = (secret.public(), secret.prove_possession(network, member, epoch));
        let operation =
            Operation::Answer { epoch, key, possession, newest_version: epochal_protocol::VERSION };
        let id = RequestId { sender: Sender::Node(member), sequence: Sequence(0) };
        let answer = Request::sign(network, node_key, id, &operation).expect("a node may answer");
        self.keyring.offer(secret, epoch.next(), answer.clone());
        self.keyring_changed = true;
        (self.pledge(Signed::Answer(answer)), Some(key))
    }

    /// Saves the record without signing anything.
    pub fn save(&mut self) -> Pledge {
        self.pledge(Signed::Nothing)
    }

    /// Rule 5.
    fn pledge(&mut self, signed: Signed) -> Pledge {
        let keyring = std::mem::take(&mut self.keyring_changed).then(|| Box::new(self.keyring.clone()));
        let record = Record {
            epoch: self.committee.epoch(),
            certificates: self.certificates(),
            said: self.said.clone(),
        };
        Pledge { keyring, record: Box::new(record), signed }
    }

    fn is_open(&self, header: &Header) -> Result<(), Abstain> {
        unless((header.epoch, header.view) == (self.committee.epoch(), self.view()), Abstain::OtherView)?;
        unless(self.timeout().is_none(), Abstain::TimedOut)
    }

    fn key(&self) -> Result<(SeatIndex, &VotingSecret), Abstain> {
        let seat = self.committee.seat_of(&self.node_key).ok_or(Abstain::NoKey)?;
        Ok((seat, self.keyring.secret(&self.committee[seat].voting_key).ok_or(Abstain::NoKey)?))
    }
}

/// Questions, which change nothing.
impl Safety {
    /// The seat for which this node holds the key.
    pub fn seat(&self) -> Option<SeatIndex> {
        self.key().ok().map(|(seat, _)| seat)
    }

    pub fn checkpoint(&self) -> &CertifiedCheckpoint {
        self.keyring.checkpoint()
    }

    pub fn sat_through(&self) -> Epoch {
        self.keyring.sat_through
    }

    pub fn view(&self) -> View {
        self.opening.view()
    }

    pub fn opening(&self) -> &Opening {
        &self.opening
    }

    pub fn high_qc(&self) -> &Verified<Qc> {
        &self.high_qc
    }

    /// The highest commit certificate of this epoch.
    pub fn seal(&self) -> Option<&Verified<Qc>> {
        self.seal.as_ref()
    }

    pub fn sealed_height(&self) -> Height {
        self.seal.as_ref().and_then(|qc| qc.ballot.commits).map_or(Height(0), |commit| commit.block.height)
    }

    /// What proves the view, the high QC and the seal.
    pub fn certificates(&self) -> Vec<Opening> {
        let qcs = self.seal.iter().chain([&self.high_qc]).map(|qc| Opening::Qc(Arc::new(Qc::clone(qc))));
        let mut certificates: Vec<_> = [self.opening.clone()].into_iter().chain(qcs).collect();
        certificates.dedup();
        certificates
    }

    /// Whether a TC of the view before, reporting no higher than `rank`, would allow more first blocks.
    pub fn lowers_floor(&self, rank: Rank) -> bool {
        self.floor.is_none_or(|floor| rank < floor)
    }

    /// The last vote in the current view.
    pub fn last_vote(&self) -> Option<Ballot> {
        self.said.vote.filter(|ballot| ballot.view == self.view())
    }

    pub fn has_timed_out(&self) -> bool {
        self.timeout().is_some()
    }

    fn timeout(&self) -> Option<Timeout> {
        self.said.timeout.filter(|timeout| timeout.view == self.view())
    }
}
