//! The safety rules, and the only code that signs with a voting key. The crate's documentation numbers them.

use std::ops::RangeBounds;
use std::sync::Arc;

use epochal_protocol::{
    Certifiable, CertifiedCheckpoint, Checkpoint, Commit, Committee, Entropy, Epoch, Hash, Header, Height,
    MemberId, Operation, Proposal, PublicKey, Qc, Rank, Request, RequestId, SeatIndex, SecretKey, SeededRng,
    Sender, Sequence, StandIn, Tc, Timeout, Verified, View, Vote, VoteData, VotingKey, VotingSecret,
};

use crate::signing_record::LastSigned;
use crate::{
    BlockNode, BlockTree, Keyring, Pledge, Signed, SigningRecord, Silence, Standby, ViewCertificate,
};

/// Why the safety rules refused to sign.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SafetyError {
    /// This node has no seat in the epoch, or does not hold the seat's voting key.
    #[error("no seat in this epoch, or no key for it")]
    NoKey,
    /// The block or checkpoint is not of the current epoch and view.
    #[error("not of the current epoch and view")]
    OtherView,
    /// This validator has timed out. A later vote could complete a commit that its timeout did not report.
    #[error("already timed out in this view")]
    TimedOut,
    /// An earlier life of this validator may have signed in this view, and lost the record of it (rule 6).
    #[error("too soon after a start")]
    SittingOut,
    /// The block's justify outranks every QC that was verified here, or certifies no ancestor of the block.
    #[error("the justify is unverified, or certifies no ancestor")]
    StrayJustify,
    /// The block does not extend this validator's last vote in the view, or that vote was for a `last` block.
    #[error("not a descendant of the last vote, or that vote ended the term")]
    ForsakesLastVote,
    /// The view's first block on this branch breaks rule 2, so the branch could bypass a committed block.
    #[error("not a descendant of a proper first block of the view")]
    ImproperStart,
    /// The ledger head that the vote would sign is not known yet.
    #[error("the justified block has not been executed")]
    NotExecuted,
    /// Signing would equivocate, or would repeat a confirmation.
    #[error("something else was already signed in its place")]
    AlreadySigned,
}

fn unless(holds: bool, why: SafetyError) -> Result<(), SafetyError> {
    if holds { Ok(()) } else { Err(why) }
}

/// One node's consensus state in one epoch, and the rules by which it signs. An observer has one too, without
/// a key, in order to follow the views and the commits.
pub struct Safety {
    committee: Arc<Committee>,
    node_key: PublicKey,
    keyring: Keyring,
    keyring_changed: bool,
    /// The certificate that entered the current view.
    view_certificate: ViewCertificate,
    /// The highest-ranked QC seen.
    high_qc: Verified<Qc>,
    /// The QC that commits the highest block.
    commit_qc: Option<Verified<Qc>>,
    /// The lowest rank that this view's first block may have as its justify, or `None` if no TC of the
    /// previous view has been seen. Different TCs of one view can report different ranks, and any of them is
    /// enough.
    floor: Option<Rank>,
    last_signed: LastSigned,
    /// QCs up to this rank must not be confirmed, because one was, or may have been before a restart.
    confirmed: Rank,
    /// The latest view in which this key has signed, for all that the record and this life know.
    signed_through: View,
    /// Up to this view, it signs nothing but timeouts (rule 6).
    sits_out_through: View,
    /// While there is one, it signs no timeouts either, in any epoch (rule 6).
    silence: Option<Silence>,
}

impl Safety {
    /// Starts or restarts under `checkpoint`, which seated `committee` and must be no older than the
    /// keyring's.
    ///
    /// `saved` is what was last persisted. If it is missing or inconsistent, the node starts with no keys,
    /// and so cannot contradict whatever it signed before.
    pub fn resume(
        checkpoint: CertifiedCheckpoint,
        committee: Arc<Committee>,
        node_key: PublicKey,
        saved: Option<(Keyring, SigningRecord)>,
    ) -> Self {
        // A record that is ahead of its keyring has overwritten what was signed with that keyring's keys.
        let usable = |(keyring, record): &(Keyring, SigningRecord)| {
            let kept = &keyring.checkpoint().checkpoint;
            let follows = kept.epoch() < checkpoint.checkpoint.epoch() || *kept == checkpoint.checkpoint;
            follows && record.epoch <= kept.epoch().next()
        };
        let blank = || (Keyring::empty(checkpoint.clone()), SigningRecord::before_any_epoch());
        let (mut keyring, record) = saved.filter(usable).unwrap_or_else(blank);
        keyring.move_to(checkpoint);
        let mut safety = Self::begin(committee, node_key, keyring);
        safety.silence = record.silence.map(|(silence, _)| silence);
        if record.epoch == safety.committee.epoch() {
            safety.last_signed = record.last_signed;
            // Only a view's first proposal is sure to be on disk, so assume that every height was signed.
            safety.last_signed.proposal.iter_mut().for_each(|rank| rank.height = Height(u64::MAX));
            for certificate in record.certificates {
                safety.observe_recorded(certificate);
            }
            safety.confirmed = safety.high_qc.rank();
            safety.signed_through = record.silence.map_or(safety.view(), |(_, view)| view);
        }
        safety
    }

    /// Moves on to a later epoch. The next pledge records the checkpoint. The keys that it retires sign nothing more,
    /// and are kept until [`Self::erase_retired_keys`].
    pub fn begin_epoch(&mut self, checkpoint: CertifiedCheckpoint, committee: Arc<Committee>) {
        assert!(committee.epoch() > self.committee.epoch(), "the record never moves back");
        self.keyring.move_to(checkpoint);
        *self = Self { silence: self.silence, ..Self::begin(committee, self.node_key, self.keyring.clone()) };
    }

    /// Takes this for the node key by which the committee knows this node. The record is of the voting key, and stays.
    pub fn set_node_key(&mut self, node_key: PublicKey) {
        self.node_key = node_key;
    }

    /// Erases the keys that the checkpoints of these epochs have retired. The next pledge persists it.
    pub fn erase_retired_keys(&mut self, by: impl RangeBounds<Epoch>) {
        self.keyring_changed |= self.keyring.erase_retired(by);
    }

    /// Leaves a history that an operator's digest has ruled out, for `checkpoint`, which seated `committee`.
    ///
    /// A key that the checkpoint seats is kept. The exception is one that has voted in the same epoch of the other
    /// history, since whatever it signed next could be an equivocation.
    pub fn overrule(
        checkpoint: CertifiedCheckpoint,
        committee: Arc<Committee>,
        node_key: PublicKey,
        (mut keyring, record): (Keyring, SigningRecord),
    ) -> Pledge {
        let LastSigned { vote, proposal, timeout, checkpoint: signed, .. } = record.last_signed;
        let is_same_epoch = record.epoch == committee.epoch();
        // A timeout in the epoch's first view, with no QC to report, is the same in both histories.
        let is_at_root = record.certificates.iter().all(|certificate| {
            matches!(certificate, ViewCertificate::Qc(qc) if qc.vote_data.block.height == Height(0))
        });
        let is_unused = is_at_root && vote.is_none() && proposal.is_none() && signed.is_none();
        keyring.overrule(checkpoint, record.epoch > committee.epoch() || (is_same_epoch && !is_unused));
        let mut safety = Self::begin(committee, node_key, keyring);
        safety.silence = record.silence.map(|(silence, _)| silence);
        safety.last_signed.timeout = timeout.filter(|_| is_same_epoch && is_unused);
        safety.save()
    }

    fn begin(committee: Arc<Committee>, node_key: PublicKey, keyring: Keyring) -> Self {
        let high_qc = Qc::root(&committee);
        let view_certificate = ViewCertificate::Qc(Arc::new(Qc::clone(&high_qc)));
        let last_signed = LastSigned::default();
        Self {
            committee,
            node_key,
            keyring,
            keyring_changed: true,
            view_certificate,
            high_qc,
            commit_qc: None,
            floor: None,
            last_signed,
            confirmed: Rank::default(),
            signed_through: View(0),
            sits_out_through: View(0),
            silence: None,
        }
    }

    fn observe_recorded(&mut self, certificate: ViewCertificate) {
        const OURS: &str = "only verified certificates are recorded";
        match certificate {
            ViewCertificate::Qc(qc) => self.observe_qc(&Qc::clone(&qc).verify(&self.committee).expect(OURS)),
            ViewCertificate::Tc(tc) => self.observe_tc(Tc::clone(&tc).verify(&self.committee).expect(OURS)),
        }
    }

    /// Takes in a QC, which may raise the high QC, commit a block and advance the view. By rule 4, only
    /// certificates move the view.
    ///
    /// # Panics
    /// If the QC is of another epoch.
    pub fn observe_qc(&mut self, qc: &Verified<Qc>) {
        assert_eq!(qc.vote_data.epoch, self.committee.epoch());
        if qc.vote_data.commits.is_some_and(|commit| commit.block.height > self.committed_height()) {
            self.commit_qc = Some(qc.clone());
        }
        if qc.rank() > self.high_qc.rank() {
            self.high_qc = qc.clone();
            self.enter(ViewCertificate::Qc(Arc::new(Qc::clone(qc))));
        }
    }

    /// Takes in a TC, which enters the view after it unless this node is already further on.
    pub fn observe_tc(&mut self, tc: Verified<Tc>) {
        self.observe_qc(&tc.high_qc());
        let (opens, floor) = (tc.view.next(), tc.highest_reported());
        self.enter(ViewCertificate::Tc(Arc::new(tc.into_inner())));
        if opens == self.view() && self.lowers_floor(floor) {
            self.floor = Some(floor);
        }
    }

    fn enter(&mut self, view_certificate: ViewCertificate) {
        if view_certificate.view() > self.view() {
            (self.view_certificate, self.floor) = (view_certificate, None);
        }
    }

    /// Signs nothing but timeouts up to `view` (rule 6). It must go on signing those, or no view could end after a third
    /// of the stake had restarted.
    pub fn sit_out_through(&mut self, view: View) {
        self.sits_out_through = self.sits_out_through.max(view);
    }

    /// Signs no vote, proposal or timeout until [`Self::end_silence`], and records that.
    pub fn keep_silent(&mut self, silence: Silence) -> Pledge {
        self.silence = Some(silence);
        self.save()
    }

    /// The caller must have seen the silence's time pass.
    pub fn end_silence(&mut self) {
        self.silence = None;
    }

    /// Takes note of verified signatures of `view`. If one is this validator's, and the record knows of none so late,
    /// then the record has been rolled back, and may lack a QC that every timeout must report. So it signs nothing more in
    /// any view, timeouts included, until [`Self::end_roll_back`] (rule 6). The pledge makes that outlast a restart.
    ///
    /// A signature in an earlier view shows nothing, since the record holds only the last of each kind.
    pub fn detect_roll_back(
        &mut self,
        view: View,
        mut signers: impl Iterator<Item = SeatIndex>,
    ) -> Option<Pledge> {
        // The others can never go on without a blocking stake, so its silence would halt the network for good.
        let ours = self.seat().filter(|&seat| self.committee.weigh([seat]) < self.committee.blocking())?;
        if self.is_rolled_back() || view <= self.signed_through || !signers.any(|seat| seat == ours) {
            return None;
        }
        self.last_signed.is_rolled_back = true;
        Some(self.save())
    }

    /// Signs again. The high QC must be of a view that no earlier life reached, so that it outranks all that was forgotten.
    pub fn end_roll_back(&mut self) {
        (self.last_signed.is_rolled_back, self.signed_through) = (false, self.view());
    }

    /// Votes for a block, if rules 1 and 2 allow it. By rule 3, the vote also commits the justified block if
    /// that is of the same view.
    pub fn vote(&mut self, block_tree: &BlockTree, node: &BlockNode) -> Result<Pledge, SafetyError> {
        let header = node.header();
        let justified = header.justify.vote_data.block;
        self.is_open(header)?;
        unless(header.justify.rank() <= self.high_qc.rank(), SafetyError::StrayJustify)?;
        unless(block_tree.descends(node.at, justified), SafetyError::StrayJustify)?;
        if let Some(before) = self.last_vote() {
            unless(
                !before.last && block_tree.descends(node.at, before.block),
                SafetyError::ForsakesLastVote,
            )?;
        }
        unless(self.starts_properly(block_tree, node), SafetyError::ImproperStart)?;
        let commits = if header.justify.vote_data.view == header.view {
            Some(Commit {
                block: justified,
                ledger_head: block_tree.ledger_head(justified).ok_or(SafetyError::NotExecuted)?,
            })
        } else {
            None
        };

        let vote_data =
            VoteData { epoch: header.epoch, view: header.view, block: node.at, last: header.last, commits };
        let share = self.key()?.1.share(&vote_data.message(&self.committee));
        self.last_signed.vote = Some(vote_data);
        Ok(self.pledge(Signed::Vote(Vote { vote_data, share })))
    }

    /// Confirms the block of the high QC (rule 3), which commits it without waiting for a child block.
    ///
    /// This is refused after a timeout in the block's view or any later one. Suppose that a validator timed
    /// out in a later view, reporting an old QC, and only then received this QC and confirmed it. Its timeout
    /// could be part of a TC that lets the next leader bypass the block, while its confirmation helped to
    /// commit that block. With the check, every such timeout follows the confirmation, and reports this QC or
    /// a higher one.
    pub fn confirm(&mut self, block_tree: &BlockTree) -> Result<Pledge, SafetyError> {
        let VoteData { view, block, .. } = self.high_qc.vote_data;
        unless(self.high_qc.rank() > self.confirmed, SafetyError::AlreadySigned)?;
        unless(self.last_signed.timeout.is_none_or(|timeout| timeout.view < view), SafetyError::TimedOut)?;
        unless(view > self.sits_out_through && !self.is_silent(), SafetyError::SittingOut)?;
        let ledger_head = block_tree.ledger_head(block).ok_or(SafetyError::NotExecuted)?;

        let vote_data = VoteData { commits: Some(Commit { block, ledger_head }), ..self.high_qc.vote_data };
        let share = self.key()?.1.share(&vote_data.message(&self.committee));
        self.confirmed = vote_data.rank();
        Ok(self.pledge(Signed::Vote(Vote { vote_data, share })))
    }

    /// Whether the block descends from a first block of this view that meets rule 2. If an ancestor is
    /// certified in this view, the honest validators that voted for it have already checked the blocks below
    /// it.
    fn starts_properly(&self, block_tree: &BlockTree, node: &BlockNode) -> bool {
        let view = self.view();
        block_tree.ancestry(node.at).take_while(|node| node.header().view == view).any(|node| {
            let justify = &node.header().justify.vote_data;
            if justify.view == view {
                return block_tree.descends(node.at, justify.block);
            }
            let after_last = justify.last && justify.view.next() == view;
            let after_timeout = self.floor.is_some_and(|floor| justify.rank() >= floor);
            node.parent() == justify.block && (after_last || after_timeout)
        })
    }

    /// Signs a block as leader. A leader signs at most one block at each height of its view.
    pub fn propose(&mut self, header: Header) -> Result<Pledge, SafetyError> {
        let proposal = self.sign_block(header)?;
        Ok(self.pledge(Signed::Proposal(proposal)))
    }

    /// Signs a further block in the view of `persisted`, without waiting for the disk (rule 5). This is safe
    /// because, after a restart, the record of that earlier proposal forbids proposing in the whole view.
    pub fn propose_after(&mut self, persisted: &Proposal, header: Header) -> Result<Proposal, SafetyError> {
        let term = |header: &Header| (header.epoch, header.view);
        unless(term(&persisted.header) == term(&header), SafetyError::OtherView)?;
        unless(
            self.last_signed.proposal.is_some_and(|rank| rank.view == header.view),
            SafetyError::OtherView,
        )?;
        self.sign_block(header)
    }

    fn sign_block(&mut self, header: Header) -> Result<Proposal, SafetyError> {
        self.is_open(&header)?;
        unless(self.last_signed.proposal < Some(header.rank()), SafetyError::AlreadySigned)?;
        let proposal = Proposal::sign(self.committee.network(), header, self.key()?.1);
        self.last_signed.proposal = Some(proposal.header.rank());
        Ok(proposal)
    }

    /// Times out in the current view (rule 4). A second call in the same view returns the same timeout.
    pub fn time_out(&mut self) -> Result<Pledge, SafetyError> {
        unless(!self.is_silent(), SafetyError::SittingOut)?;
        let (seat, key) = self.key()?;
        let sign = || Timeout::sign(&self.committee, seat, key, self.view(), self.high_qc.rank());
        let timeout = self.timeout().unwrap_or_else(sign);
        self.last_signed.timeout = Some(timeout);
        Ok(self.pledge(Signed::Timeout(timeout)))
    }

    /// Signs the checkpoint that ends this epoch, and refuses a different one afterwards. The caller must
    /// have seen the closing entry committed.
    pub fn sign_checkpoint(&mut self, checkpoint: &Checkpoint) -> Result<Pledge, SafetyError> {
        let (epoch, digest) = (checkpoint.epoch(), checkpoint.digest());
        unless(epoch == self.committee.epoch(), SafetyError::OtherView)?;
        unless(
            self.last_signed.checkpoint.is_none_or(|signed| signed == digest),
            SafetyError::AlreadySigned,
        )?;
        let share = self.key()?.1.share(&checkpoint.message(&self.committee));
        self.last_signed.checkpoint = Some(digest);
        Ok(self.pledge(Signed::Checkpoint { epoch, digest, share }))
    }

    /// Answers this epoch's roll call. The first call generates a voting key for the next epoch, and also
    /// returns it. Later calls repeat that answer, since only a member's first answer on the log counts. They sign it
    /// anew, since the node key may have been replaced.
    pub fn answer(
        &mut self,
        member: MemberId,
        node_key: &SecretKey,
        rng: &mut SeededRng,
        entropy: Entropy,
    ) -> (Pledge, Option<VotingKey>) {
        let (network, epoch) = (self.committee.network(), self.committee.epoch());
        let id = RequestId { sender: Sender::Node(member), sequence: Sequence(0) };
        let sign = |operation| Request::sign(network, node_key, id, &operation).expect("a node may answer");
        if let Some(answer) = self.keyring.answer_for(epoch.next()) {
            return (self.pledge(Signed::Answer(sign(answer.operation()))), None);
        }
        let secret = VotingSecret::generate_with(rng, entropy);
        let (key, possession) = (secret.public(), secret.prove_possession(network, member, epoch));
        let operation =
            Operation::Answer { epoch, key, possession, newest_version: epochal_protocol::VERSION };
        let answer = sign(operation);
        self.keyring.offer(secret, epoch.next(), answer.clone());
        self.keyring_changed = true;
        (self.pledge(Signed::Answer(answer)), Some(key))
    }

    /// Stops voting for good, after a disaster: erases every voting key, and makes one for a recovery checkpoint to
    /// name. Nothing about it may be reported until the pledge has been persisted.
    pub fn stand_down(&mut self, rng: &mut SeededRng) -> (Pledge, Standby) {
        // A record that was rolled back does not cover what its keys signed, so they must not make this node a witness.
        if self.is_rolled_back() {
            self.keyring.disown_keys();
        }
        let standby = self.keyring.stand_down(rng).clone();
        self.keyring_changed = true;
        (self.pledge(Signed::Nothing), standby)
    }

    /// Saves the record without signing anything.
    pub fn save(&mut self) -> Pledge {
        self.pledge(Signed::Nothing)
    }

    /// Binds a signature to the record that must be persisted before it is sent (rule 5).
    fn pledge(&mut self, signed: Signed) -> Pledge {
        if matches!(signed, Signed::Vote(_) | Signed::Proposal(_) | Signed::Timeout(_)) {
            self.signed_through = self.view();
        }
        let keyring = std::mem::take(&mut self.keyring_changed).then(|| Box::new(self.keyring.clone()));
        let record = SigningRecord {
            epoch: self.committee.epoch(),
            certificates: self.certificates(),
            last_signed: self.last_signed.clone(),
            silence: self.silence.map(|silence| (silence, self.signed_through)),
        };
        Pledge { keyring, record: Box::new(record), signed }
    }

    fn is_open(&self, header: &Header) -> Result<(), SafetyError> {
        unless((header.epoch, header.view) == (self.committee.epoch(), self.view()), SafetyError::OtherView)?;
        unless(self.timeout().is_none(), SafetyError::TimedOut)?;
        unless(!self.is_sitting_out() && !self.is_silent(), SafetyError::SittingOut)
    }

    fn is_silent(&self) -> bool {
        self.is_rolled_back() || self.silence.is_some()
    }

    fn key(&self) -> Result<(SeatIndex, &VotingSecret), SafetyError> {
        let seat = self.committee.seat_of(&self.node_key).ok_or(SafetyError::NoKey)?;
        Ok((seat, self.keyring.secret(&self.committee[seat].voting_key).ok_or(SafetyError::NoKey)?))
    }
}

/// Queries, which change nothing.
impl Safety {
    /// The seat for which this node holds the key.
    pub fn seat(&self) -> Option<SeatIndex> {
        self.key().ok().map(|(seat, _)| seat)
    }

    /// Whether this node holds the voting key of the member's seat, whatever its node key.
    pub fn holds_key_of(&self, member: MemberId) -> bool {
        let seat = self.committee.seats().iter().find(|seat| seat.member == member);
        seat.is_some_and(|seat| self.keyring.secret(&seat.voting_key).is_some())
    }

    /// Proves that the node with this key holds the voting key of this seat. That can contradict nothing, so it needs no record.
    pub fn prove_stand_in(&self, node_key: PublicKey) -> Option<StandIn> {
        self.key().ok().map(|(seat, key)| StandIn::sign(&self.committee, seat, key, node_key))
    }

    /// The checkpoint that began this epoch.
    pub fn checkpoint(&self) -> &CertifiedCheckpoint {
        self.keyring.checkpoint()
    }

    /// The digest of the checkpoint that this validator has signed to end this epoch, if it has.
    pub fn signed_checkpoint(&self) -> Option<Hash> {
        self.last_signed.checkpoint
    }

    /// Whether this node holds a voting key that sits, or that the next checkpoint could seat.
    pub fn has_key(&self) -> bool {
        self.keyring.has_usable_key()
    }

    /// The current view.
    pub fn view(&self) -> View {
        self.view_certificate.view()
    }

    /// The certificate that entered the current view.
    pub fn view_certificate(&self) -> &ViewCertificate {
        &self.view_certificate
    }

    /// The highest-ranked QC seen in this epoch.
    pub fn high_qc(&self) -> &Verified<Qc> {
        &self.high_qc
    }

    /// The highest commit certificate of this epoch.
    pub fn commit_qc(&self) -> Option<&Verified<Qc>> {
        self.commit_qc.as_ref()
    }

    /// The height of the block that [`Self::commit_qc`] commits, or zero.
    pub fn committed_height(&self) -> Height {
        self.commit_qc
            .as_ref()
            .and_then(|qc| qc.vote_data.commits)
            .map_or(Height(0), |commit| commit.block.height)
    }

    /// The certificates that bring a peer, or this node after a restart, to the same view, high QC and
    /// commit.
    pub fn certificates(&self) -> Vec<ViewCertificate> {
        let qcs = self
            .commit_qc
            .iter()
            .chain([&self.high_qc])
            .map(|qc| ViewCertificate::Qc(Arc::new(Qc::clone(qc))));
        let mut certificates: Vec<_> = [self.view_certificate.clone()].into_iter().chain(qcs).collect();
        certificates.dedup();
        certificates
    }

    /// Whether a TC of the previous view whose highest reported rank is `rank` would allow first blocks that
    /// are not allowed yet, and so is worth verifying.
    pub fn lowers_floor(&self, rank: Rank) -> bool {
        self.floor.is_none_or(|floor| rank < floor)
    }

    /// The last vote in the current view.
    pub fn last_vote(&self) -> Option<VoteData> {
        self.last_signed.vote.filter(|vote_data| vote_data.view == self.view())
    }

    /// Whether the record is known to have been rolled back. See [`Self::detect_roll_back`].
    pub fn is_rolled_back(&self) -> bool {
        self.last_signed.is_rolled_back
    }

    /// The silence that has not been ended. See [`Self::keep_silent`].
    pub fn silence(&self) -> Option<Silence> {
        self.silence
    }

    /// Whether only a timeout may be signed in the current view. See [`Self::sit_out_through`].
    pub fn is_sitting_out(&self) -> bool {
        self.sits_out(self.view())
    }

    /// Whether only a timeout may be signed in this view.
    pub fn sits_out(&self, view: View) -> bool {
        view <= self.sits_out_through
    }

    /// Whether this validator has timed out in the current view.
    pub fn has_timed_out(&self) -> bool {
        self.timeout().is_some()
    }

    /// Whether this validator has timed out in `view` or a later one.
    pub fn has_timed_out_since(&self, view: View) -> bool {
        self.last_signed.timeout.is_some_and(|timeout| timeout.view >= view)
    }

    fn timeout(&self) -> Option<Timeout> {
        self.last_signed.timeout.filter(|timeout| timeout.view == self.view())
    }
}
