//! Reed-Solomon shards of a payload. Any two thirds rebuild it, and each is provable alone.

use std::collections::BTreeMap;
use std::convert::Infallible;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use epochal_protocol::log_tree::{Frontier, NewNodes, RangeProof};
use epochal_protocol::{Domain, ErasureCoding, Header, Invalid, Payload, Proposal};
use reed_solomon_simd::rate::{RateDecoder, RateEncoder};

use super::small_shards::SmallShardEngine;
use crate::Audience;

/// One erasure-coded piece of a block's payload, with all that is needed to verify it alone.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Shard {
    /// The block's signed header, which commits to the root of all its shards.
    pub proposal: Proposal,
    /// The shard's place in the coding. The payload's own pieces come first, and then the parity.
    pub index: u16,
    /// The shard itself.
    pub bytes: Bytes,
    /// Its Merkle proof under the header's root.
    pub proof: RangeProof,
    /// To whom the recipient should pass it, if it comes from the leader.
    pub audience: Audience,
}

impl Shard {
    /// Checks the shard against its header, though not the header's signature.
    pub(crate) fn verify(&self) -> Result<(), Invalid> {
        let header = &self.proposal.header;
        let coding = header.coding.as_ref().ok_or(Invalid::Shape("the block is not erasure-coded"))?;
        if self.bytes.len() != ErasureCoding::shard_len(header.payload_len as usize, coding.needed.into()) {
            return Err(Invalid::Shape("a shard of the wrong length"));
        }
        let leaf = [Domain::SHARD.hash(&self.bytes)].into_iter();
        self.proof.verify(self.index.into(), leaf, coding.total.into(), &coding.root)
    }
}

/// All the shards of one payload: first its own pieces, then the parity.
#[derive(Debug)]
pub(crate) struct Shards {
    needed: usize,
    shards: Vec<Bytes>,
    tree: NewNodes,
}

impl Shards {
    pub fn encode(payload: &[u8], total: usize) -> Self {
        let needed = total * 2 / 3;
        let len = ErasureCoding::shard_len(payload.len(), needed);
        let mut padded = Vec::with_capacity(needed * len);
        padded.extend(payload);
        padded.resize(needed * len, 0);
        let padded = Bytes::from(padded);
        let mut encoder = SmallShardEngine::encoder(needed, total - needed, len).expect("supported counts");
        padded.chunks(len).for_each(|piece| encoder.add_original_shard(piece).expect("of the right length"));
        let parity = encoder.encode().expect("every piece was added");
        let pieces = padded.chunks(len).map(|piece| padded.slice_ref(piece));
        let shards: Vec<_> = pieces.chain(parity.recovery_iter().map(Bytes::copy_from_slice)).collect();
        let mut tree = NewNodes::new(Frontier::default());
        shards.iter().for_each(|shard| tree.push(Domain::SHARD.hash(shard)));
        Self { needed, shards, tree }
    }

    pub fn coding(&self) -> ErasureCoding {
        ErasureCoding {
            needed: self.needed as u16,
            total: self.shards.len() as u16,
            root: self.tree.after().root(),
        }
    }

    /// Each shard, with its proof under this proposal.
    pub fn under(&self, proposal: &Proposal) -> impl Iterator<Item = Shard> {
        (0..).zip(&self.shards).map(|(index, bytes)| {
            let subtree =
                |subtree| Ok::<_, Infallible>(self.tree.get(subtree).expect("the whole tree is held"));
            let Ok(proof) = RangeProof::build(index..index + 1, self.shards.len() as u64, subtree);
            let (proposal, bytes) = (proposal.clone(), bytes.clone());
            Shard { proposal, index: index as u16, bytes, proof, audience: Audience::EVERYONE }
        })
    }
}

/// The payload, unless the leader's shards were not a true coding of it.
pub(crate) fn decode(header: &Header, held: &BTreeMap<u16, Bytes>) -> Option<Payload> {
    let bytes = join(header.coding.as_ref()?, header.payload_len as usize, held)?;
    Payload::parse(bytes.into()).ok().filter(|payload| payload.hash() == header.payload_hash)
}

fn join(coding: &ErasureCoding, payload_len: usize, held: &BTreeMap<u16, Bytes>) -> Option<Vec<u8>> {
    let ErasureCoding { needed, total, .. } = *coding;
    let mut pieces = held.range(..needed).map(|(&index, bytes)| (usize::from(index), bytes));
    let mut parity = held.range(needed..).map(|(&index, bytes)| (usize::from(index - needed), bytes));
    let len = ErasureCoding::shard_len(payload_len, needed.into());
    let mut decoder = SmallShardEngine::decoder(needed.into(), (total - needed).into(), len)?;
    pieces.try_for_each(|(index, bytes)| decoder.add_original_shard(index, bytes)).ok()?;
    parity.try_for_each(|(index, bytes)| decoder.add_recovery_shard(index, bytes)).ok()?;
    let restored = decoder.decode().ok()?;
    let mut bytes = Vec::with_capacity(payload_len + 2 * usize::from(needed));
    for index in 0..needed {
        let restored = || restored.restored_original(index.into());
        bytes.extend(held.get(&index).map(|bytes| &bytes[..]).or_else(restored)?);
    }
    bytes.truncate(payload_len);
    Some(bytes)
}

#[cfg(test)]
mod tests {
    use epochal_protocol::SeededRng;
    use rand::seq::SliceRandom;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn any_two_thirds_of_any_number_of_shards_give_the_bytes_back() {
        let rng = &mut SeededRng::seed_from_u64(0);
        for total in (3..=70).chain([255, epochal_protocol::limits::MAX_SHARDS]) {
            let mut bytes = vec![0; 1 + 97 * total];
            rng.fill_bytes(&mut bytes);
            let cut = Shards::encode(&bytes, total);
            let mut shards: Vec<_> = (0..).zip(cut.shards.iter().cloned()).collect();
            for _ in 0..5 {
                shards.shuffle(rng);
                let held = shards[..cut.needed].iter().cloned().collect();
                assert_eq!(join(&cut.coding(), bytes.len(), &held).as_ref(), Some(&bytes), "{total} shards");
            }
        }
    }
}
