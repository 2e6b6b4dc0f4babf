//! Hashes short inputs of different lengths in SIMD lanes.
//!
//! The lanes of `blake3` take only whole blocks, and an entry or a feed's item ends in part of one. No library offers that,
//! so this is the compression function of the BLAKE3 specification (section 2.2), with a length and flags for each lane.

use std::array::from_fn;

use blake3::platform::words_from_le_bytes_32;
use blake3::{BLOCK_LEN, CHUNK_LEN};
use epochal_protocol::Domain;
use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, u32x16};

use super::lanes::{CHUNK_END, CHUNK_START, KEYED_HASH, LANES, Node, ROOT};

const IV: [u32; 4] = [0x6a09_e667, 0xbb67_ae85, 0x3c6e_f372, 0xa54f_f53a];
const PERMUTATION: [usize; 16] = [2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8];
/// Fewer inputs are hashed sooner one by one.
const MIN_INPUTS: usize = 4;

/// The inputs of one compression in each lane.
#[repr(align(64))]
struct Lanes {
    /// By word, and then by lane.
    chaining_values: [[u32; LANES]; 8],
    blocks: [[u8; BLOCK_LEN]; LANES],
    lengths: [u32; LANES],
    flags: [u32; LANES],
}

/// Computes the hash of each input. A lane that has finished one input takes up the next.
pub(super) fn hash_each(domain: Domain, inputs: &[&[u8]], hashes: &mut [Node]) {
    hash_each_at(Level::new(), domain, inputs, hashes);
}

fn hash_each_at(level: Level, domain: Domain, inputs: &[&[u8]], hashes: &mut [Node]) {
    let suits_a_lane = |input: &[u8]| input.len() <= CHUNK_LEN && inputs.len() >= MIN_INPUTS;
    for (input, hash) in inputs.iter().zip(&mut *hashes).filter(|(input, _)| !suits_a_lane(input)) {
        *hash = domain.hash(input).0;
    }
    let mut waiting = inputs.iter().copied().enumerate().filter(|(_, input)| suits_a_lane(input));
    // For each lane, which input it has, and what is left of that.
    let mut work: [_; LANES] = from_fn(|_| waiting.next());
    let key = words_from_le_bytes_32(domain.key());
    let mut lanes =
        Lanes { chaining_values: [[0; _]; _], blocks: [[0; _]; _], lengths: [0; _], flags: [0; _] };
    while work.iter().any(Option::is_some) {
        for (lane, work) in work.iter_mut().enumerate() {
            let Some((nth, rest)) = work else { continue };
            let start = if rest.len() == inputs[*nth].len() { CHUNK_START } else { 0 };
            let end = if rest.len() <= BLOCK_LEN { CHUNK_END | ROOT } else { 0 };
            if let Some(block) = rest.first_chunk() {
                lanes.blocks[lane] = *block;
            } else {
                lanes.blocks[lane] = [0; _];
                lanes.blocks[lane][..rest.len()].copy_from_slice(rest);
            }
            let length = rest.len().min(BLOCK_LEN);
            (lanes.lengths[lane], lanes.flags[lane]) = (length as u32, (KEYED_HASH | start | end).into());
            *rest = &rest[length..];
        }
        dispatch!(level, simd => compress(simd, &key, &mut lanes));
        for (lane, work) in work.iter_mut().enumerate() {
            if let Some((nth, [])) = *work {
                for (bytes, words) in hashes[nth].as_chunks_mut().0.iter_mut().zip(&lanes.chaining_values) {
                    *bytes = words[lane].to_le_bytes();
                }
                *work = waiting.next();
            }
        }
    }
}

/// A lane that starts a chunk takes the key as its chaining value. Everything here is inlined, and has loops in place of
/// closures, so that it is compiled for the instructions that `dispatch!` chose.
#[inline(always)]
fn compress<S: Simd>(simd: S, key: &[u32; 8], lanes: &mut Lanes) {
    let zero = u32x16::splat(simd, 0);
    let (mut state, mut message) = ([zero; 16], [zero; 16]);
    for (row, block) in message.iter_mut().zip(&lanes.blocks) {
        *row = u32x16::load_array(simd, blake3::platform::words_from_le_bytes_64(block));
    }
    // Four perfect shuffles transpose the blocks, so that each vector has one word of every lane.
    message = shuffle(shuffle(shuffle(shuffle(message))));

    let flags = u32x16::load_array(simd, lanes.flags);
    let goes_on = (flags & u32::from(CHUNK_START)).simd_eq(zero);
    for word in 0..8 {
        let so_far = u32x16::load_array(simd, lanes.chaining_values[word]);
        state[word] = goes_on.select(so_far, u32x16::splat(simd, key[word]));
    }
    for word in 0..4 {
        state[8 + word] = u32x16::splat(simd, IV[word]);
    }
    (state[14], state[15]) = (u32x16::load_array(simd, lanes.lengths), flags);

    // Written out, so that the permutations cost nothing.
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    round(&mut state, &mut message);
    for word in 0..8 {
        lanes.chaining_values[word] = (state[word] ^ state[8 + word]).to_array();
    }
}

#[inline(always)]
fn shuffle<S: Simd>(rows: [u32x16<S>; 16]) -> [u32x16<S>; 16] {
    let mut shuffled = rows;
    for row in 0..8 {
        (shuffled[2 * row], shuffled[2 * row + 1]) = rows[row].interleave(rows[8 + row]);
    }
    shuffled
}

#[inline(always)]
fn round<S: Simd>(state: &mut [u32x16<S>; 16], message: &mut [u32x16<S>; 16]) {
    let m = *message;
    mix(state, [0, 4, 8, 12], m[0], m[1]);
    mix(state, [1, 5, 9, 13], m[2], m[3]);
    mix(state, [2, 6, 10, 14], m[4], m[5]);
    mix(state, [3, 7, 11, 15], m[6], m[7]);
    mix(state, [0, 5, 10, 15], m[8], m[9]);
    mix(state, [1, 6, 11, 12], m[10], m[11]);
    mix(state, [2, 7, 8, 13], m[12], m[13]);
    mix(state, [3, 4, 9, 14], m[14], m[15]);
    for word in 0..16 {
        message[word] = m[PERMUTATION[word]];
    }
}

/// The specification's function G.
#[inline(always)]
fn mix<S: Simd>(v: &mut [u32x16<S>; 16], [a, b, c, d]: [usize; 4], x: u32x16<S>, y: u32x16<S>) {
    v[a] = v[a] + x + v[b];
    v[d] = rotate_right(v[d] ^ v[a], 16);
    v[c] += v[d];
    v[b] = rotate_right(v[b] ^ v[c], 12);
    v[a] = v[a] + y + v[b];
    v[d] = rotate_right(v[d] ^ v[a], 8);
    v[c] += v[d];
    v[b] = rotate_right(v[b] ^ v[c], 7);
}

#[inline(always)]
fn rotate_right<S: Simd>(words: u32x16<S>, bits: u32) -> u32x16<S> {
    (words >> bits) | (words << (u32::BITS - bits))
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Every set of instructions that this processor has.
    fn levels() -> Vec<Level> {
        let best = Level::new();
        #[cfg(target_arch = "x86_64")]
        let between = [best.as_avx2().map(Level::Avx2), best.as_sse4_2().map(Level::Sse4_2)];
        #[cfg(not(target_arch = "x86_64"))]
        let between = [None];
        between.into_iter().flatten().chain([best, Level::baseline()]).collect()
    }

    #[test]
    fn inputs_of_any_lengths_in_any_number_agree_with_hashing_one_at_a_time() {
        let input = |len: usize| Vec::from_iter((0..len).map(|at| (at * 7 + len) as u8));
        for (level, count) in
            levels().into_iter().flat_map(|level| (0..40).chain([1100]).map(move |n| (level, n)))
        {
            let inputs = Vec::from_iter((0..count).map(|nth| input(nth * 67 % 1100)));
            let mut hashes = vec![Node::default(); count];
            hash_each_at(
                level,
                Domain::ENTRY,
                &Vec::from_iter(inputs.iter().map(Vec::as_slice)),
                &mut hashes,
            );
            assert!(
                inputs.iter().map(|input| Domain::ENTRY.hash(input).0).eq(hashes),
                "{count} at {level:?}"
            );
        }
    }
}
