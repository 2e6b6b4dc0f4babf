//! A block's header, and its leader's signature on it.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::verified::require;
use crate::{
    BlockId, BlockRef, Committee, Domain, Epoch, Hash, Height, Invalid, NetworkId, PublicKey, Qc, Rank,
    Signature, SignedMessage, SigningDomain, Time, Verified, View, VotingSecret, codec, limits,
};

/// How a large payload was Reed-Solomon coded into shards. Validators relay the shards to one another, so the
/// leader need not send the whole payload to each.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ErasureCoding {
    /// How many shards are enough to rebuild the payload.
    pub needed: u16,
    /// How many shards there are.
    pub total: u16,
    /// The root of a log tree over the shards' hashes.
    pub root: Hash,
}

impl ErasureCoding {
    /// A decoder makes room for every shard, so all of them together must stay near the payload's size.
    pub fn is_possible(&self) -> bool {
        (self.total.div_ceil(2)..self.total).contains(&self.needed)
            && usize::from(self.total) <= limits::MAX_SHARDS
    }

    /// The length of each shard. It is even, because the coder works on pairs of bytes.
    pub fn shard_len(payload_len: usize, needed: usize) -> usize {
        payload_len.div_ceil(needed.max(1)).max(1).next_multiple_of(2)
    }

    /// The fewest shards that a payload may need, so that relaying one of them to every seat costs no more than
    /// [`limits::MAX_RELAY_BYTES`].
    pub fn fewest_needed(payload_len: usize, seats: usize) -> usize {
        let longest_shard = (limits::MAX_RELAY_BYTES / seats) & !1;
        payload_len.div_ceil(longest_shard)
    }
}

/// A block's header. It commits to the payload by its hash.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Header {
    /// The epoch in which the block was proposed.
    pub epoch: Epoch,
    /// The view in which it was proposed, which determines its leader.
    pub view: View,
    /// Its distance from the epoch's checkpoint.
    pub height: Height,
    /// The block that it extends.
    pub parent: BlockId,
    /// The leader's clock, always later than the parent's.
    pub time: Time,
    /// Whether this block ends the leader's term.
    pub last: bool,
    /// Whether the leader asks voters to confirm this block once it is certified. It bears only on latency and cost.
    pub confirm: bool,
    /// The highest QC that the leader held. The block's id covers what it certifies, and not its signature, so any
    /// other QC on the same votes may stand in its place.
    pub justify: Qc,
    /// The hash of the encoded requests.
    pub payload_hash: Hash,
    /// Their length in bytes.
    pub payload_len: u32,
    /// How the payload was erasure-coded, or `None` if it is sent whole.
    pub coding: Option<ErasureCoding>,
}

impl Header {
    /// The block's id: the hash of all of this header but the justify's signature.
    ///
    /// Several collectors make a QC for each block, from different quorums. A validator that has verified one of them
    /// puts it in the header, and need not verify the leader's as well.
    pub fn id(&self) -> BlockId {
        let Self {
            epoch,
            view,
            height,
            parent,
            time,
            last,
            confirm,
            justify,
            payload_hash,
            payload_len,
            coding,
        } = self;
        let covered = (
            epoch,
            view,
            height,
            parent,
            time,
            last,
            confirm,
            &justify.vote_data,
            payload_hash,
            payload_len,
            coding,
        );
        BlockId(Domain::BLOCK.digest(&covered).0)
    }

    /// The block's height and id.
    pub fn reference(&self) -> BlockRef {
        BlockRef { height: self.height, id: self.id() }
    }

    /// The rank that a QC on this block has.
    pub fn rank(&self) -> Rank {
        Rank { view: self.view, height: self.height }
    }

    /// Whether the block stays within the window that its justify opens. See [`Qc::opens_window`].
    fn is_within_window(&self) -> bool {
        let above_justify = self.height.0 - self.justify.vote_data.block.height.0;
        if self.justify.opens_window(self.view) {
            above_justify <= limits::WINDOW
        } else {
            above_justify == 1 && self.payload_len == 0
        }
    }
}

/// A header with its leader's signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The header.
    pub header: Header,
    /// The leader's signature on the block's id, by the Ed25519 half of its voting key.
    pub signature: Signature,
}

impl Proposal {
    /// Signs a header. A validator does this only through its safety rules.
    pub fn sign(network: NetworkId, header: Header, key: &VotingSecret) -> Self {
        let signature = key.sign(network, SigningDomain::Proposal, &codec::encode(&header.id()));
        Self { header, signature }
    }

    /// Checks the leader's signature and the header's shape, but not the justify.
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, Invalid> {
        let header = &self.header;
        require(header.epoch == committee.epoch(), Invalid::Epoch)?;
        let justified = header.justify.rank();
        let ordered =
            header.view > View(0) && justified.view <= header.view && justified.height < header.height;
        require(ordered, Invalid::Shape("a justify must come before its block"))?;
        // The justify is not verified here, and yet the header must be small enough to serve as evidence.
        let bitmap_bytes = committee.seats().len().div_ceil(8);
        require(header.justify.quorum.signers.len() <= bitmap_bytes, Invalid::Signers)?;
        require(header.is_within_window(), Invalid::Shape("a block beyond its justify's window"))?;
        require(!header.last || justified.view == header.view, Invalid::Shape("a last block must commit"))?;
        require(
            header.payload_len as usize <= limits::MAX_PAYLOAD_BYTES,
            Invalid::Shape("too large a block"),
        )?;
        require(
            header.coding.as_ref().is_none_or(ErasureCoding::is_possible),
            Invalid::Shape("impossible shards"),
        )?;
        let fewest = ErasureCoding::fewest_needed(
            header.payload_len as usize,
            committee.seats().len().min(limits::MAX_RELAY_SEATS),
        );
        let light = header.coding.as_ref().is_none_or(|coding| usize::from(coding.needed) >= fewest);
        require(light, Invalid::Shape("shards too long to relay"))?;
        let leader = committee[committee.leader(header.view)].voting_key.ed25519;
        require(self.is_signed_by(committee.network(), leader), Invalid::Signature)?;
        Ok(Verified(self))
    }

    pub(crate) fn is_signed_by(&self, network: NetworkId, key: PublicKey) -> bool {
        let message = &codec::encode(&self.header.id());
        SignedMessage { key, message, signature: self.signature }.holds(network, SigningDomain::Proposal)
    }
}
