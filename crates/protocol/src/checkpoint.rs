//! How one epoch ends and the next begins.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::committee::leading_stake;
use crate::verified::require;
use crate::{
    BlockId, BlockRef, BlsMessage, Certifiable, Committee, Domain, Epoch, Hash, Height, Invalid, LedgerHead,
    NetworkId, QuorumSignature, Seat, SigningDomain, Verified, View,
};

/// The end of one epoch, and everything that the next starts from. Genesis is the checkpoint of epoch 0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Checkpoint {
    /// The network that it belongs to.
    pub network: NetworkId,
    /// The ledger after the epoch's closing entry.
    #[serde(rename = "statement")]
    pub ledger_head: LedgerHead,
    /// The next committee, in order of member.
    pub next: Vec<Seat>,
    /// The protocol version that the next epoch runs.
    pub next_version: u32,
    /// The trusting period: how long after the ledger head's time a light client may rely on this checkpoint.
    /// Stake takes longer than this to unbond.
    pub trusting_seconds: u64,
    /// The digest of the checkpoint before; zeros at genesis. A recovery checkpoint has the
    /// [recovery link](Self::recovery_link) of that digest instead.
    pub previous: Hash,
}

impl Checkpoint {
    /// The epoch that this closes.
    pub fn epoch(&self) -> Epoch {
        self.ledger_head.epoch
    }

    /// The hash that identifies the checkpoint, and that the retiring committee signs.
    pub fn digest(&self) -> Hash {
        Domain::CHECKPOINT.digest(self)
    }

    /// What a recovery checkpoint has as its `previous`, given the digest of the checkpoint before it.
    ///
    /// Such a checkpoint is made offline, once a quorum has been lost for good, and is trusted only by those who are
    /// given its digest or a descendant's. It fixes the history before it as any checkpoint does. But it is not the
    /// kind of link that a light client follows, so no signatures, by any keys, can lead a client across it.
    pub fn recovery_link(parent: Hash) -> Hash {
        Domain::RECOVERY_LINK.hash(&parent.0)
    }

    /// Whether this is a recovery checkpoint, and the one before it has this digest.
    pub fn recovers_from(&self, parent: Hash) -> bool {
        self.previous == Self::recovery_link(parent)
    }

    /// Whether the checkpoint before this one has this digest, by either kind of link. Use it only to go back from a
    /// checkpoint that is trusted.
    pub fn descends_from(&self, parent: Hash) -> bool {
        self.previous == parent || self.recovers_from(parent)
    }

    /// The checkpoint as the block from which the next epoch's chain grows.
    pub fn root(&self) -> BlockRef {
        BlockRef { height: Height(0), id: BlockId(self.digest().0) }
    }

    /// The committee that this checkpoint seats. Fails if the seats are malformed.
    pub fn next_committee(&self) -> Result<Committee, Invalid> {
        Committee::new(self.network, self.epoch().next(), self.next_version, self.digest(), &self.next)
    }

    /// The leader of a view in the next epoch. Unlike [`Self::next_committee`], this decompresses no voting
    /// keys.
    pub fn next_leader(&self, view: View) -> Option<&Seat> {
        let stake = |seat: &Seat| u128::from(seat.stake.0);
        let point = leading_stake(self.epoch().next(), view, self.next.iter().map(stake).sum());
        let mut passed = 0;
        self.next.iter().find(|seat| {
            passed += stake(seat);
            passed > point
        })
    }
}

impl Certifiable for Checkpoint {
    type Certificate = CertifiedCheckpoint;

    fn message(&self, committee: &Committee) -> BlsMessage {
        BlsMessage::new(committee.network(), SigningDomain::Checkpoint, &(self.epoch(), self.digest()))
    }

    fn certified_by(&self, quorum: QuorumSignature) -> CertifiedCheckpoint {
        CertifiedCheckpoint { checkpoint: self.clone(), quorum }
    }
}

/// A checkpoint with the signatures of the committee that it retires.
///
/// Genesis has none. Nor has a recovery checkpoint, or the one before it if the disaster came in mid-handover.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedCheckpoint {
    /// The checkpoint.
    pub checkpoint: Checkpoint,
    /// The retiring committee's aggregate signature.
    pub quorum: QuorumSignature,
}

impl CertifiedCheckpoint {
    /// Whether it comes without signatures.
    pub fn is_unsigned(&self) -> bool {
        self.quorum == QuorumSignature::NONE
    }

    /// Checks the signatures on an ancestor of a trusted checkpoint, which the digest does not cover. They may be
    /// missing only at a recovery, which nobody could follow forward even if they were there.
    pub fn verify_as_ancestor(&self, parent: &Checkpoint, precedes_recovery: bool) -> Result<(), Invalid> {
        let parent_digest = parent.digest();
        let is_excused = self.checkpoint.recovers_from(parent_digest)
            || (precedes_recovery && self.checkpoint.previous == parent_digest);
        if is_excused && self.is_unsigned() {
            return Ok(());
        }
        self.clone().verify(&parent.next_committee()?).map(drop)
    }

    /// Verifies that this follows the checkpoint which seated `retiring`, and that a quorum of that committee
    /// signed it.
    pub fn verify(self, retiring: &Committee) -> Result<Verified<Self>, Invalid> {
        let checkpoint = &self.checkpoint;
        require(checkpoint.epoch() == retiring.epoch(), Invalid::Epoch)?;
        require(!self.is_unsigned(), Invalid::Unsigned)?;
        let follows =
            (checkpoint.network, checkpoint.previous) == (retiring.network(), retiring.checkpoint());
        require(follows, Invalid::Shape("it follows another checkpoint"))?;
        retiring.verify(&checkpoint.message(retiring), &self.quorum)?;
        Ok(Verified(self))
    }
}
