//! What validators vote on, and what a quorum of votes proves.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::verified::require;
use crate::{
    BlsMessage, Certifiable, Committee, Epoch, Hash, Height, Invalid, Position, QuorumSignature,
    SignatureShare, SigningDomain, Time, Verified, View,
};

byte_string! {
    /// The hash of a block's header; for an epoch's root, the digest of the checkpoint before it.
    BlockId(32)
}

/// A commitment to the whole ledger after some block. Validators sign it when they commit the block, and
/// every proof that a client receives leads to one of its roots.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LedgerHead {
    /// The block's epoch.
    pub epoch: Epoch,
    /// The position of the last entry, which is also the length of the log.
    pub position: Position,
    /// The block's time. It stops advancing once the epoch has closed.
    pub time: Time,
    /// The root of the Merkle tree over every entry since genesis.
    pub log_root: Hash,
    /// The root of the Merkle tree over the state.
    pub state_root: Hash,
    /// A running hash of every change to the state since genesis, against which state sync verifies those
    /// changes.
    pub effects_hash: Hash,
}

/// Identifies a block within its epoch. References sort by height first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BlockRef {
    /// The block's distance from the epoch's checkpoint.
    pub height: Height,
    /// The hash of its header.
    pub id: BlockId,
}

/// A block to commit, and the result of executing it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Commit {
    /// The block.
    pub block: BlockRef,
    /// The ledger after the block.
    pub ledger_head: LedgerHead,
}

/// What one vote signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct VoteData {
    /// The block's epoch.
    pub epoch: Epoch,
    /// The view in which the block was proposed.
    pub view: View,
    /// The block that is voted for.
    pub block: BlockRef,
    /// Whether the block ends its leader's term.
    pub last: bool,
    /// What a QC of such votes commits. In an ordinary vote it is the block that this block's justify
    /// certifies, if that is of the same view. In a confirmation it is the block itself.
    pub commits: Option<Commit>,
}

/// Orders certificates: by view, then by height.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Rank {
    /// The view of the certified block.
    pub view: View,
    /// The height of the certified block.
    pub height: Height,
}

impl VoteData {
    /// The rank that a QC of such votes has.
    pub fn rank(&self) -> Rank {
        Rank { view: self.view, height: self.block.height }
    }

    /// Whether this is the second vote on a block, which is cast once the block is certified.
    pub fn is_confirmation(&self) -> bool {
        self.commits.is_some_and(|commit| commit.block == self.block)
    }
}

impl Certifiable for VoteData {
    type Certificate = Qc;

    fn message(&self, committee: &Committee) -> BlsMessage {
        // A forged checkpoint can seat the same keys for the same epoch, and what they sign under it must prove nothing here.
        BlsMessage::new(committee.network(), SigningDomain::Vote, &(self, committee.checkpoint()))
    }

    fn certified_by(&self, quorum: QuorumSignature) -> Qc {
        Qc { vote_data: *self, quorum }
    }
}

/// One validator's vote. It does not name its signer, who is known from the authenticated link that carried
/// it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    /// What is signed.
    pub vote_data: VoteData,
    /// The validator's signature.
    pub share: SignatureShare,
}

/// A quorum certificate. If its vote data commits a block, it is that block's *commit certificate*.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Qc {
    /// What the quorum signed.
    pub vote_data: VoteData,
    /// The aggregate signature, and who signed.
    pub quorum: QuorumSignature,
}

impl Qc {
    /// The checkpoint that seated `committee`, as a certified `last` block of view 0.
    pub fn root(committee: &Committee) -> Verified<Self> {
        let block = BlockRef { height: Height(0), id: BlockId(committee.checkpoint().0) };
        let vote_data =
            VoteData { epoch: committee.epoch(), view: View(0), block, last: true, commits: None };
        Verified(Self { vote_data, quorum: QuorumSignature::NONE })
    }

    /// Verifies that a quorum of `committee` signed this, or that it is the epoch's [root](Self::root).
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, Invalid> {
        require(self.vote_data.epoch == committee.epoch(), Invalid::Epoch)?;
        if self.vote_data.view == View(0) {
            require(self == *Self::root(committee), Invalid::Shape("only the checkpoint is in view 0"))?;
        } else {
            committee.verify(&self.vote_data.message(committee), &self.quorum)?;
        }
        Ok(Verified(self))
    }

    /// The QC's rank.
    pub fn rank(&self) -> Rank {
        self.vote_data.rank()
    }

    /// Whether blocks of `view` that carry this QC as their justify may fill a whole window, and carry requests.
    /// Otherwise only one such block is valid: an empty child of the certified block.
    ///
    /// This is what bounds the weight of a certified chain that is not committed. If the justify is of the block's
    /// own view, a QC on the block commits all but one window. If the justify is itself a commit certificate, or the
    /// epoch's root, all but two windows are committed already. Any other view adds one empty block. So however
    /// many views fail, at most two windows of blocks in the chain carry a payload.
    pub fn opens_window(&self, view: View) -> bool {
        self.vote_data.view == view || self.vote_data.commits.is_some() || self.vote_data.view == View(0)
    }
}
