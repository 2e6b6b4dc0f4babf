//! The safety rules, and the only code that signs with a voting key. The crate's documentation numbers them.

mod answering;
mod clearance;
mod cosigned;

use std::ops::RangeBounds;
use std::sync::Arc;

use epochal_protocol::{
    BareTimeout, BlockRef, BlsSignature, Certifiable, CertifiedCheckpoint, Checkpoint, Commit, Committee,
    Endorsement, Epoch, Hash, Header, Height, MemberId, Proposal, PublicKey, Qc, Rank, Seat, SeatIndex,
    StandIn, Tc, Timeout, Verified, View, Vote, VoteData, VotingKey, VotingSecret,
};

use self::clearance::{Clearance, Settled};
pub use self::cosigned::Progress;
use crate::cosigning::client::{Client, Draft};
use crate::cosigning::{Fence, Pairing, Session};
use crate::signing_record::LastSigned;
use crate::{BlockNode, BlockTree, Keyring, Pledge, Signed, SigningRecord, ViewCertificate};

/// The first protocol version in which a vote [may leave the branch](Safety::may_leave_branch) of the last.
const LEAVES_BRANCH_FROM_VERSION: u32 = 5;
/// The first in which a newcomer opens its term ahead. An earlier release would take its record for a signed checkpoint.
const NEWCOMER_AHEAD_FROM_VERSION: u32 = 5;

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
    /// The node and its cosigner have yet to agree on the record, so this node may be an old copy.
    #[error("no session with the cosigner")]
    NoSession,
    /// The block's justify outranks every QC that was verified here, or certifies no ancestor of the block.
    #[error("the justify is unverified, or certifies no ancestor")]
    StrayJustify,
    /// The block neither extends this validator's last vote in the view nor has a justify as high, or that vote was for a `last` block.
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
    /// The block of the last vote, once that has been seen to commit.
    committed_vote: Option<BlockRef>,
    /// The key whose signatures `last_signed` covers, once it has signed in this epoch.
    signer: Option<VotingKey>,
    /// Whether an earlier session had recorded the close of this epoch, and so may have opened the next one's first term.
    has_inherited_close: bool,
    /// Whether this session has signed the checkpoint that ends the epoch.
    has_signed_checkpoint: bool,
    answering: Option<Answering>,

    client: Client,
    clearance: Option<Clearance>,
    settled: Settled,
    /// How many pledges have been made, and which was the last to carry the keyring.
    pledges: u64,
    keyring_pledge: u64,
}

/// An answer that is being made.
struct Answering {
    member: MemberId,
    /// Whether the member's sitting key must introduce the cosigner.
    introduces: bool,
    step: Step,
}

enum Step {
    Called,
    /// The cosigner has been asked for the other half of this key.
    Splitting(VotingSecret),
    /// The key, its proof of possession, and the cosigner's endorsement.
    Split(VotingSecret, BlsSignature, Box<Endorsement>),
}

impl Safety {
    /// Starts or restarts under `checkpoint`, which seated `committee` and must be no older than the
    /// keyring's.
    ///
    /// `saved` is what was last persisted. If it is missing or inconsistent, the node starts with no keys,
    /// and so cannot contradict whatever it signed before. It signs nothing until it has heard from its cosigner.
    pub fn resume(
        checkpoint: CertifiedCheckpoint,
        committee: Arc<Committee>,
        node_key: PublicKey,
        saved: Option<(Keyring, SigningRecord)>,
        pairing: Option<Pairing>,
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
        let mut safety = Self::begin(committee, node_key, keyring, Client::new(pairing, &record));
        safety.take_up(record);
        safety
    }

    /// Moves on to a later epoch. The next pledge records the checkpoint. The keys that it retires sign nothing more,
    /// and are kept until [`Self::erase_retired_keys`].
    pub fn begin_epoch(&mut self, checkpoint: CertifiedCheckpoint, committee: Arc<Committee>) {
        assert!(committee.epoch() > self.committee.epoch(), "the record never moves back");
        self.keyring.move_to(checkpoint);
        self.client.end_epoch();
        if self.keyring.full_since().is_some() {
            // A node with no seat saves nothing, so only a read lists the half of the key that was just dropped.
            self.client.check();
        }
        let client =
            std::mem::replace(&mut self.client, Client::new(None, &SigningRecord::before_any_epoch()));
        let has_inherited_close = self.has_inherited_close;
        *self = Self {
            clearance: self.clearance.take(),
            settled: std::mem::take(&mut self.settled),
            pledges: self.pledges,
            ..Self::begin(committee, self.node_key, self.keyring.clone(), client)
        };
        if has_inherited_close {
            self.give_up_first_view();
        } else if let Some(term) = self.client.term().filter(|term| term.epoch == self.committee.epoch()) {
            self.last_signed.proposal = Some(Rank { view: term.view, height: term.block.height });
        }
        self.reach_record();
    }

    /// Takes this for the node key by which the committee knows this node. The record is of the voting key, and stays.
    pub fn set_node_key(&mut self, node_key: PublicKey) {
        self.node_key = node_key;
    }

    /// Erases the keys that the checkpoints of these epochs have retired. The next pledge persists it, and the cosigner then
    /// erases its halves too. `settled` is the latest checkpoint that is pinned.
    pub fn erase_retired_keys(&mut self, by: impl RangeBounds<Epoch>, settled: &Checkpoint) {
        self.keyring_changed |= self.keyring.erase_retired(by);
        self.settled = Settled::by(settled);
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
        let is_same_epoch = record.epoch == committee.epoch();
        keyring
            .overrule(checkpoint, record.epoch > committee.epoch() || (is_same_epoch && !record.is_unused()));
        let mut safety = Self::begin(committee, node_key, keyring, Client::new(None, &record));
        safety.take_up(record);
        safety.save()
    }

    fn begin(committee: Arc<Committee>, node_key: PublicKey, keyring: Keyring, client: Client) -> Self {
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
            committed_vote: None,
            signer: None,
            has_inherited_close: false,
            has_signed_checkpoint: false,
            answering: None,
            client,
            clearance: None,
            settled: Settled::default(),
            pledges: 0,
            keyring_pledge: 0,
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
            self.client.drop_unsent_fences();
        }
    }

    /// This `block` is committed, and is about to become the root. If the last vote was for an ancestor, then all later roots
    /// descend from that, which the tree will soon be too short to show.
    pub fn observe_commit(&mut self, block_tree: &BlockTree, block: BlockRef) {
        if let Some(voted) = self.last_vote().map(|vote_data| vote_data.block)
            && (voted == block || block_tree.descends(block, voted))
        {
            self.committed_vote = Some(voted);
        }
    }

    /// Whether a vote may leave the branch of the last one, on a justify that ranks no lower. If not, a validator that has missed
    /// the blocks since its last vote can vote again only in another view.
    pub fn may_leave_branch(&self) -> bool {
        self.checkpoint().checkpoint.next_version >= LEAVES_BRANCH_FROM_VERSION
    }

    /// Votes for a block, if rules 1 and 2 allow it. By rule 3, the vote also commits the justified block if
    /// that is of the same view.
    pub fn vote(&mut self, block_tree: &BlockTree, node: &BlockNode) -> Result<(), SafetyError> {
        let header = node.header();
        let justified = header.justify.vote_data.block;
        self.is_open(header)?;
        unless(header.justify.rank() <= self.high_qc.rank(), SafetyError::StrayJustify)?;
        unless(block_tree.descends(node.at, justified), SafetyError::StrayJustify)?;
        if let Some(before) = self.last_vote() {
            let root = block_tree.root();
            let is_under_root =
                self.committed_vote == Some(before.block) && before.block.height <= root.height;
            let follows = (self.may_leave_branch() && header.justify.rank() >= before.rank())
                || block_tree.descends(node.at, before.block)
                || (is_under_root && block_tree.descends(node.at, root));
            unless(!before.last && follows, SafetyError::ForsakesLastVote)?;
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
        self.sign_vote(vote_data)?;
        self.last_signed.vote = Some(vote_data);
        Ok(())
    }

    /// Confirms the block of the high QC (rule 3), which commits it without waiting for a child block.
    ///
    /// This is refused after a timeout in the block's view or any later one. Suppose that a validator timed
    /// out in a later view, reporting an old QC, and only then received this QC and confirmed it. Its timeout
    /// could be part of a TC that lets the next leader bypass the block, while its confirmation helped to
    /// commit that block. With the check, every such timeout follows the confirmation, and reports this QC or
    /// a higher one.
    pub fn confirm(&mut self, block_tree: &BlockTree) -> Result<(), SafetyError> {
        let VoteData { view, block, .. } = self.high_qc.vote_data;
        unless(self.high_qc.rank() > self.confirmed, SafetyError::AlreadySigned)?;
        unless(self.last_signed.timeout.is_none_or(|timeout| timeout.view < view), SafetyError::TimedOut)?;
        let ledger_head = block_tree.ledger_head(block).ok_or(SafetyError::NotExecuted)?;

        let vote_data = VoteData { commits: Some(Commit { block, ledger_head }), ..self.high_qc.vote_data };
        self.sign_vote(vote_data)?;
        self.confirmed = vote_data.rank();
        Ok(())
    }

    fn sign_vote(&mut self, vote_data: VoteData) -> Result<(), SafetyError> {
        let (key, message) = (self.signing_key()?.1, vote_data.message(&self.committee));
        self.draft(key.public(), Signed::Vote(Vote { vote_data, share: key.share(&message) }), Some(message));
        Ok(())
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

    /// Signs a block as leader. A leader signs at most one block at each height of its view, and they are released in order.
    ///
    /// Only the first waits for the disks (rule 5). After a restart, its record forbids proposing in the whole view.
    pub fn propose(&mut self, header: Header) -> Result<(), SafetyError> {
        self.is_open(&header)?;
        unless(self.last_signed.proposal < Some(header.rank()), SafetyError::AlreadySigned)?;
        let before = self.last_signed.proposal.filter(|rank| rank.view == header.view);
        let key = self.signing_key()?.1;
        self.last_signed.proposal = Some(header.rank());
        let proposal = Proposal::sign(self.committee.network(), header, &key);
        match before {
            None => {
                let term = Some(Fence::of(&proposal.header));
                self.draft_opening(
                    key.public(),
                    Draft { signed: Some(Signed::Proposal(proposal)), message: None, term },
                )
            }
            Some(_) => self.client.fence(proposal),
        }
        Ok(())
    }

    /// Times out in the current view (rule 4). A second call in the same view releases the same timeout.
    pub fn time_out(&mut self) -> Result<(), SafetyError> {
        let (seat, key) = self.signing_key()?;
        let high = self.timeout().map_or(self.high_qc.rank(), |first| first.high);
        let timeout = Timeout::sign(&self.committee, seat, &key, self.view(), high);
        let message = timeout.share.is_some().then(|| Timeout::message(&self.committee, timeout.view, high));
        self.last_signed.timeout = Some(timeout.into());
        self.client.drop_unsent_fences();
        self.draft(key.public(), Signed::Timeout(timeout), message);
        Ok(())
    }

    /// Signs the checkpoint that ends this epoch, once in each session, and refuses a different one afterwards. The caller must
    /// have seen the closing entry committed. If this node leads the next epoch's first view, that term is opened too.
    pub fn sign_checkpoint(&mut self, checkpoint: &Checkpoint) -> Result<(), SafetyError> {
        unless(!self.has_signed_checkpoint, SafetyError::AlreadySigned)?;
        let key = self.signing_key()?.1;
        let (epoch, digest) = (checkpoint.epoch(), checkpoint.digest());
        unless(epoch == self.committee.epoch(), SafetyError::OtherView)?;
        unless(
            self.last_signed.checkpoint.is_none_or(|signed| signed == digest),
            SafetyError::AlreadySigned,
        )?;
        let message = checkpoint.message(&self.committee);
        (self.last_signed.checkpoint, self.has_signed_checkpoint) = (Some(digest), true);
        let signed = Signed::Checkpoint { epoch, digest, share: key.share(&message) };
        let term = self.term_after(checkpoint).filter(|_| !self.has_inherited_close);
        self.draft_opening(key.public(), Draft { signed: Some(signed), message: Some(message), term });
        Ok(())
    }

    /// A newcomer signs no checkpoint. If it leads the first view after this one, it opens that term with a save that
    /// releases nothing. The caller must have seen the closing entry committed.
    pub fn open_first_term(&mut self, checkpoint: &Checkpoint) -> Result<(), SafetyError> {
        unless(checkpoint.epoch() == self.committee.epoch(), SafetyError::OtherView)?;
        unless(self.session() == Session::Open, SafetyError::NoSession)?;
        unless(checkpoint.next_version >= NEWCOMER_AHEAD_FROM_VERSION, SafetyError::NoKey)?;
        // The save names the next epoch's key as the signer, so the record must be of no use to a key of this one.
        let is_ours =
            |seat: &Seat| seat.node_key == self.node_key || self.keyring.secret(&seat.voting_key).is_some();
        let is_blank = self.signer.is_none() && !self.has_inherited_close;
        unless(is_blank && !self.committee.seats().iter().any(is_ours), SafetyError::AlreadySigned)?;
        let term = self.term_after(checkpoint).ok_or(SafetyError::NoKey)?;
        let key = checkpoint.next_leader(term.view).expect("this node holds its key").voting_key;
        unless(!self.is_barred(key), SafetyError::NoKey)?;
        self.last_signed.checkpoint = Some(LastSigned::UNSIGNED_CLOSE);
        self.draft_opening(key, Draft { signed: None, message: None, term: Some(term) });
        Ok(())
    }

    fn is_open(&self, header: &Header) -> Result<(), SafetyError> {
        unless((header.epoch, header.view) == (self.committee.epoch(), self.view()), SafetyError::OtherView)?;
        unless(self.timeout().is_none(), SafetyError::TimedOut)
    }

    fn signing_key(&self) -> Result<(SeatIndex, VotingSecret), SafetyError> {
        let (seat, key) = self.key()?;
        unless(self.session() == Session::Open, SafetyError::NoSession)?;
        Ok((seat, key.clone()))
    }

    fn key(&self) -> Result<(SeatIndex, &VotingSecret), SafetyError> {
        let seat = self.committee.seat_of(&self.node_key).ok_or(SafetyError::NoKey)?;
        let key = self.committee[seat].voting_key;
        Ok((seat, self.keyring.secret(&key).filter(|_| !self.is_barred(key)).ok_or(SafetyError::NoKey)?))
    }
}

/// Queries, which change nothing.
impl Safety {
    /// The seat for which this node holds the key, unless its cosigner has shown that key to be of no use.
    pub fn seat(&self) -> Option<SeatIndex> {
        self.key().ok().map(|(seat, _)| seat)
    }

    /// Whether it can sign for that seat now.
    pub fn can_sign(&self) -> bool {
        self.session() == Session::Open && self.key().is_ok()
    }

    /// Whether the node has a seat, and cannot show that its record covers all that the seat's key has signed. What it would
    /// report of its certificates may then be old. It may lack that key just because it is an old copy.
    pub fn may_be_a_copy(&self) -> bool {
        let is_covered = |seat: SeatIndex| self.is_covered(self.committee[seat].voting_key) == Some(true);
        let seat = self.committee.seat_of(&self.node_key);
        seat.is_some_and(|seat| self.session() != Session::Open || !is_covered(seat))
    }

    /// Whether this node could do with a new key for a seat. It has none that is of use, or one from before there were
    /// cosigners, all of which may be in a backup. Without a cosigner it could not make one.
    pub fn needs_new_key(&self) -> bool {
        self.session() == Session::Open && self.key().ok().is_none_or(|(_, key)| key.other_half().is_none())
    }

    /// Whether the key with which this node sits is from before there were cosigners.
    pub fn sits_with_whole_key(&self) -> bool {
        self.key().is_ok_and(|(_, key)| key.other_half().is_none())
    }

    /// Whether this node holds the voting key of the member's seat, whatever its node key.
    pub fn holds_key_of(&self, member: MemberId) -> bool {
        self.key_of(member).is_some()
    }

    fn key_of(&self, member: MemberId) -> Option<&VotingSecret> {
        let seat = self.committee.seats().iter().find(|seat| seat.member == member)?;
        self.keyring.secret(&seat.voting_key)
    }

    /// Proves that the node with this key holds the voting key of this seat. That can contradict nothing, so it needs no record.
    /// It does need the key's mask, which comes with the first session.
    pub fn prove_stand_in(&self, node_key: PublicKey) -> Option<StandIn> {
        let (seat, key) = self.key().ok().filter(|(_, key)| !key.is_masked())?;
        Some(StandIn::sign(&self.committee, seat, key, node_key))
    }

    /// The checkpoint that began this epoch.
    pub fn checkpoint(&self) -> &CertifiedCheckpoint {
        self.keyring.checkpoint()
    }

    /// The digest of the checkpoint that this validator has signed to end this epoch, if it has.
    pub fn signed_checkpoint(&self) -> Option<Hash> {
        self.last_signed.signed_checkpoint()
    }

    /// Whether the record allows for a term that was opened ahead, so that a new life gives up the next epoch's first view.
    pub fn has_recorded_close(&self) -> bool {
        self.last_signed.checkpoint.is_some()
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

    /// Whether no TC of the previous view has yet allowed a first block whose justify has this rank.
    pub fn lowers_floor(&self, rank: Rank) -> bool {
        self.floor.is_none_or(|floor| rank < floor)
    }

    /// The last vote in the current view.
    pub fn last_vote(&self) -> Option<VoteData> {
        self.last_signed.vote.filter(|vote_data| vote_data.view == self.view())
    }

    /// Whether this leader may propose no more in the current view, because it or its cosigner has restarted.
    pub fn has_lost_term(&self) -> bool {
        self.last_signed.proposal == Some(Rank { view: self.view(), height: Height(u64::MAX) })
    }

    /// Whether this validator has timed out in the current view.
    pub fn has_timed_out(&self) -> bool {
        self.timeout().is_some()
    }

    /// Whether this validator has timed out in `view` or a later one.
    pub fn has_timed_out_since(&self, view: View) -> bool {
        self.last_signed.timeout.is_some_and(|timeout| timeout.view >= view)
    }

    fn timeout(&self) -> Option<BareTimeout> {
        self.last_signed.timeout.filter(|timeout| timeout.view == self.view())
    }
}
