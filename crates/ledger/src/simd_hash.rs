//! Computes many BLAKE3 hashes at once, one in each SIMD lane.
//!
//! This uses an interface that `blake3` does not document, so the version is pinned, and the tests compare every
//! kind of result with the plain `keyed_hash`.

use blake3::platform::{Platform, le_bytes_from_words_32, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, IncrementCounter};
use borsh::BorshSerialize;
use epochal_protocol::{Domain, Entry};

/// A hash as bare bytes, so that two neighbours in a slice are their parent's input.
pub(crate) type Node = [u8; 32];

// BLAKE3's flags, from table 3 of its specification.
const CHUNK_START: u8 = 1;
const CHUNK_END: u8 = 2;
const ROOT: u8 = 8;
const KEYED_HASH: u8 = 16;

/// The most lanes that any processor has.
pub(crate) const LANES: usize = 16;

/// Values are encoded and hashed in groups of these sizes at most, so that their encodings stay in the first-level cache.
const VALUES_AT_ONCE: usize = 128;
const BYTES_AT_ONCE: usize = 28 << 10;

/// Replaces `hashes` with the hash of each input, which must be a whole number of BLAKE3 blocks.
#[inline]
pub(crate) fn hash_each_into<'a, const N: usize>(
    domain: Domain,
    inputs: impl Iterator<Item = &'a [u8; N]>,
    hashes: &mut Vec<Node>,
) {
    compress_each_into(domain, inputs, CHUNK_END | ROOT, hashes);
}

/// The same with the chaining value after each input, taken as the start of a chunk. Its last block gets the flags `last`.
#[inline]
fn compress_each_into<'a, const N: usize>(
    domain: Domain,
    mut inputs: impl Iterator<Item = &'a [u8; N]>,
    last: u8,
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
        let output = hashes[done..].as_flattened_mut();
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
        let (mut inputs, mut start) = ([&[][..]; VALUES_AT_ONCE], 0);
        for (input, &end) in inputs.iter_mut().zip(&self.ends) {
            *input = &self.bytes[std::mem::replace(&mut start, end)..end];
        }
        self.hashes.extend(hash_short_inputs(self.domain, &inputs[..self.ends.len()]));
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

/// The hash of each input. Those about as long as the entry of a single transfer share the lanes. Longer ones have few
/// hashes for each transfer in any case.
fn hash_short_inputs(domain: Domain, inputs: &[&[u8]]) -> Vec<Node> {
    let mut hashes = vec![None; inputs.len()];
    hash_those_just_above::<{ 2 * BLOCK_LEN }>(domain, inputs, &mut hashes);
    hash_those_just_above::<{ 3 * BLOCK_LEN }>(domain, inputs, &mut hashes);
    hashes.into_iter().zip(inputs).map(|(hash, input)| hash.unwrap_or_else(|| domain.hash(input).0)).collect()
}

/// Hashes the inputs that are longer than `N` by at most one block. The lanes take only whole blocks, so they compress
/// the first `N` bytes, and each last block is compressed alone.
fn hash_those_just_above<const N: usize>(domain: Domain, inputs: &[&[u8]], hashes: &mut [Option<Node>]) {
    let fitting =
        inputs.iter().zip(hashes).filter(|(input, _)| (N + 1..=N + BLOCK_LEN).contains(&input.len()));
    let (heads, tails): (Vec<_>, Vec<_>) = fitting
        .map(|(input, hash)| {
            let (head, tail) = input.split_first_chunk::<N>().expect("it is longer");
            (head, (tail, hash))
        })
        .unzip();
    let (platform, mut chaining_values) = (Platform::detect(), Vec::new());
    compress_each_into(domain, heads.into_iter(), 0, &mut chaining_values);
    for (chaining_value, (tail, hash)) in chaining_values.iter().zip(tails) {
        let (mut words, mut block) = (words_from_le_bytes_32(chaining_value), [0; BLOCK_LEN]);
        block[..tail.len()].copy_from_slice(tail);
        platform.compress_in_place(&mut words, &block, tail.len() as u8, 0, KEYED_HASH | CHUNK_END | ROOT);
        *hash = Some(le_bytes_from_words_32(&words));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_of_any_lengths_in_any_number_agree_with_hashing_one_at_a_time() {
        let value = |len: usize| Vec::from_iter((0..len).map(|at| (at * 7 + len) as u8));
        for count in (0..40).chain([1100]) {
            let values = Vec::from_iter((0..count).map(|nth| value(nth * 67 % 1100)));
            let mut digests = Digests::with_capacity(Domain::ENTRY, count);
            values.iter().for_each(|value| digests.push(value));
            assert!(values.iter().map(|value| Domain::ENTRY.digest(value).0).eq(digests.finish()), "{count}");
        }
    }
}
