//! A batch as it travels, its name, and the payload that several batches make.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use epochal_protocol::limits::MAX_PAYLOAD_BYTES;
use epochal_protocol::log_tree::RangeProof;
use epochal_protocol::{
    Domain, ErasureCoding, Hash, Invalid, NetworkId, Payload, PublicKey, Request, SecretKey, Signature,
    SignedMessage, SigningDomain, Time, codec,
};

use crate::Audience;

/// The most batches in one block.
pub(crate) const MAX_NAMES: usize = 256;

/// What a leader sends in place of a batch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct BatchName {
    /// It covers the hub, so no hub can spoil another's batch by announcing it first.
    pub hash: Hash,
    /// The length of the batch's encoding.
    pub len: u32,
}

/// What a hub signs of a batch that goes by way of relays. One that it sends whole needs no signature, since the link shows its sender.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchHeader {
    /// The hub's node key.
    pub hub: PublicKey,
    /// The hub's clock, later for each batch. It keeps a relay from sending old batches again.
    pub time: Time,
    /// The hash of the encoded requests.
    pub hash: Hash,
    /// Their length in bytes.
    pub len: u32,
    /// How they were erasure-coded.
    pub coding: ErasureCoding,
}

/// One erasure-coded piece of a batch, with all that is needed to verify it alone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BatchShard {
    /// The batch's header.
    pub header: BatchHeader,
    /// The hub's signature on it.
    pub signature: Signature,
    /// The shard's place in the coding.
    pub index: u16,
    /// The shard itself.
    pub bytes: Bytes,
    /// Its Merkle proof under the coding's root.
    pub proof: RangeProof,
    /// To whom the recipient should pass it, if it comes from the hub.
    pub audience: Audience,
}

impl BatchName {
    /// The name of a batch that its hub sends whole.
    pub fn of_whole(hub: PublicKey, batch: &Payload) -> Self {
        Self { hash: Domain::BATCH.digest(&(hub, batch.hash())), len: batch.bytes().len() as u32 }
    }
}

impl BatchHeader {
    /// Signs with the hub's node key.
    pub fn sign(&self, network: NetworkId, key: &SecretKey) -> Signature {
        key.sign(network, SigningDomain::Batch, &codec::encode(self))
    }
}

impl BatchShard {
    /// The name of its batch. That covers the signature, so only the first shard under each name needs that verified.
    pub fn name(&self) -> BatchName {
        BatchName { hash: Domain::BATCH.digest(&(&self.header, self.signature)), len: self.header.len }
    }

    pub(super) fn verify_header(&self, network: NetworkId) -> Result<(), Invalid> {
        let Self { header, signature, .. } = self;
        if header.len as usize > MAX_PAYLOAD_BYTES || !header.coding.is_possible() {
            return Err(Invalid::Shape("an impossible batch"));
        }
        let signed =
            SignedMessage { key: header.hub, message: &codec::encode(header), signature: *signature };
        if signed.holds(network, SigningDomain::Batch) { Ok(()) } else { Err(Invalid::Signature) }
    }
}

/// The payload that these batches make in this order, if it has the hash and the length that a header gives. It is valid if each of them
/// is, since a batch has no costly requests.
pub(crate) fn join(batches: &[Payload], (hash, len): (Hash, u32)) -> Option<Payload> {
    let requests = || batches.iter().flat_map(Payload::requests);
    if requests().map(Request::weight).sum::<usize>() > MAX_PAYLOAD_BYTES {
        return None;
    }
    let payload = Payload::new(Vec::from_iter(requests()));
    (payload.bytes().len() == len as usize && payload.hash() == hash).then_some(payload)
}
