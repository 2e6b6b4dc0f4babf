//! Computes many BLAKE3 hashes at once, one in each SIMD lane.
//!
//! This uses an interface that `blake3` does not document, so the version is pinned, and the tests compare every
//! kind of result with the plain `keyed_hash`.

mod lanes;
mod uneven;

use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, IncrementCounter};
use borsh::BorshSerialize;
use epochal_protocol::{Domain, Entry};

use lanes::{CHUNK_END, CHUNK_START, KEYED_HASH, ROOT};
pub(crate) use lanes::{LANES, Node};

/// Values are encoded and hashed in groups of these sizes at most, so that their encodings stay in the first-level cache.
const VALUES_AT_ONCE: usize = 128;
const BYTES_AT_ONCE: usize = 28 << 10;

/// Replaces `hashes` with the hash of each input, which must be a whole number of BLAKE3 blocks.
#[inline]
pub(crate) fn hash_each_into<'a, const N: usize>(
    domain: Domain,
    mut inputs: impl Iterator<Item = &'a [u8; N]>,
    hashes: &mut Vec<Node>,
) {
    const { assert!(N <= blake3::CHUNK_LEN && N.is_multiple_of(BLOCK_LEN)) };
    let (platform, key) = (Platform::detect(), words_from_le_bytes_32(domain.key()));
    hashes.clear();
    hashes.reserve(inputs.size_hint().0.next_multiple_of(LANES));
    while let Some(first) = inputs.next() {
        let mut lanes = [first; LANES];
        let used = 1 + lanes[1..].iter_mut().zip(&mut inputs).map(|(lane, input)| *lane = input).count();
        // Idle lanes cost nothing, whereas a remainder would be hashed in several narrow steps.
        let padded = if used == 1 { 1 } else { used.next_multiple_of(platform.simd_degree()).min(LANES) };
        let done = hashes.len();
        hashes.extend_from_slice(&[Node::default(); LANES]);
        let (output, last) = (hashes[done..].as_flattened_mut(), CHUNK_END | ROOT);
        platform.hash_many(
            &lanes[..padded],
            &key,
            0,
            IncrementCounter::No,
            KEYED_HASH,
            CHUNK_START,
            last,
            output,
        );
        hashes.truncate(done + used);
    }
}

/// Like [`hash_each_into`], into a new vector.
pub(crate) fn hash_each<'a, const N: usize>(
    domain: Domain,
    inputs: impl Iterator<Item = &'a [u8; N]>,
) -> Vec<Node> {
    let mut hashes = Vec::new();
    hash_each_into(domain, inputs, &mut hashes);
    hashes
}

/// The level of a tree above `nodes`: one parent for each pair of neighbours.
pub(crate) fn join_pairs(domain: Domain, nodes: &[Node]) -> Vec<Node> {
    hash_each(domain, nodes.as_flattened().as_chunks::<BLOCK_LEN>().0.iter())
}

/// Computes the [`Domain::digest`] of many values.
pub(crate) struct Digests {
    domain: Domain,
    /// The encodings that have yet to be hashed, and where each ends.
    bytes: Vec<u8>,
    ends: Vec<usize>,
    hashes: Vec<Node>,
}

impl Digests {
    pub fn with_capacity(domain: Domain, values: usize) -> Self {
        let ends = Vec::with_capacity(values.min(VALUES_AT_ONCE));
        let bytes = Vec::with_capacity(ends.capacity() * 4 * BLOCK_LEN);
        Self { domain, bytes, ends, hashes: Vec::with_capacity(values) }
    }

    #[inline]
    pub fn push(&mut self, value: &impl BorshSerialize) {
        value.serialize(&mut self.bytes).expect("encoding into memory cannot fail");
        self.ends.push(self.bytes.len());
        if self.ends.len() == VALUES_AT_ONCE || self.bytes.len() >= BYTES_AT_ONCE {
            self.hash_encoded();
        }
    }

    /// The digests, in the order of the values.
    pub fn finish(mut self) -> Vec<Node> {
        self.hash_encoded();
        self.hashes
    }

    fn hash_encoded(&mut self) {
        let (mut inputs, mut start, done) = ([&[][..]; VALUES_AT_ONCE], 0, self.hashes.len());
        for (input, &end) in inputs.iter_mut().zip(&self.ends) {
            *input = &self.bytes[std::mem::replace(&mut start, end)..end];
        }
        self.hashes.resize(done + self.ends.len(), Node::default());
        uneven::hash_each(self.domain, &inputs[..self.ends.len()], &mut self.hashes[done..]);
        self.bytes.clear();
        self.ends.clear();
    }
}

/// The [`Entry::hash`] of each entry.
pub(crate) fn hash_entries(entries: &[Entry]) -> Vec<Node> {
    let mut digests = Digests::with_capacity(Domain::ENTRY, entries.len());
    entries.iter().for_each(|entry| digests.push(entry));
    digests.finish()
}
