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

/// How many entries are encoded and hashed together. Their encodings stay in the first-level cache.
const ENTRIES_AT_ONCE: usize = 64;

/// The most lanes that any processor has.
pub(crate) const LANES: usize = 16;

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

/// The [`Entry::hash`] of each entry.
pub(crate) fn hash_entries(entries: &[Entry]) -> Vec<Node> {
    let mut hashes = Vec::with_capacity(entries.len());
    let mut encodings = vec![Vec::new(); entries.len().min(ENTRIES_AT_ONCE)];
    for group in entries.chunks(ENTRIES_AT_ONCE) {
        for (entry, encoding) in group.iter().zip(&mut encodings) {
            encoding.clear();
            entry.serialize(encoding).expect("encoding into memory cannot fail");
        }
        hashes.extend(hash_short_inputs(Domain::ENTRY, &encodings[..group.len()]));
    }
    hashes
}

/// The hash of each input. Those about as long as the entry of a single transfer share the lanes. Longer ones have few
/// hashes for each transfer in any case.
fn hash_short_inputs(domain: Domain, inputs: &[Vec<u8>]) -> Vec<Node> {
    let mut hashes = vec![None; inputs.len()];
    hash_those_just_above::<{ 2 * BLOCK_LEN }>(domain, inputs, &mut hashes);
    hash_those_just_above::<{ 3 * BLOCK_LEN }>(domain, inputs, &mut hashes);
    hashes.into_iter().zip(inputs).map(|(hash, input)| hash.unwrap_or_else(|| domain.hash(input).0)).collect()
}

/// Hashes the inputs that are longer than `N` by at most one block. The lanes take only whole blocks, so they compress
/// the first `N` bytes, and each last block is compressed alone.
fn hash_those_just_above<const N: usize>(domain: Domain, inputs: &[Vec<u8>], hashes: &mut [Option<Node>]) {
    let fitting =
        inputs.iter().zip(hashes).filter(|(input, _)| (N + 1..=N + BLOCK_LEN).contains(&input.len()));
    let (heads, tails): (Vec<_>, Vec<_>) = fitting
        .map(|(input, hash)| {
            let (head, tail) = input.split_first_chunk::<N>().expect("it is longer");
            (head, (tail, hash))
        })
        .unzip();
    let platform = Platform::detect();
    for (chaining_value, (tail, hash)) in compress_each(domain, &heads, 0).iter().zip(tails) {
        let (mut words, mut block) = (words_from_le_bytes_32(chaining_value), [0; BLOCK_LEN]);
        block[..tail.len()].copy_from_slice(tail);
        platform.compress_in_place(&mut words, &block, tail.len() as u8, 0, KEYED_HASH | CHUNK_END | ROOT);
        *hash = Some(le_bytes_from_words_32(&words));
    }
}

/// The chaining value after each input, taken as the start of a BLAKE3 chunk. Its last block gets the `last_flags`.
fn compress_each<const N: usize>(domain: Domain, inputs: &[&[u8; N]], last_flags: u8) -> Vec<Node> {
    const { assert!(N <= blake3::CHUNK_LEN && N.is_multiple_of(BLOCK_LEN)) };
    let mut outputs = vec![[0; 32]; inputs.len()];
    Platform::detect().hash_many(
        inputs,
        &words_from_le_bytes_32(domain.key()),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        last_flags,
        outputs.as_flattened_mut(),
    );
    outputs
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_of_any_lengths_in_any_number_agree_with_hashing_one_at_a_time() {
        let input = |len: usize| Vec::from_iter((0..len).map(|at| (at * 7 + len) as u8));
        for count in [0, 1, 15, 16, 17, 130, 200, 330] {
            let inputs = Vec::from_iter((0..count).map(|nth| input(nth * 67 % 330)));
            let plain = Vec::from_iter(inputs.iter().map(|input| Domain::ENTRY.hash(input).0));
            assert_eq!(hash_short_inputs(Domain::ENTRY, &inputs), plain);
        }
    }
}
