//! Mends a page that has rotted in part from a peer's copy that is too new.
//!
//! Effects bring an older copy forward, but nothing takes a newer one back. Neither version is then right, and yet each word is
//! right in one of them. Rot is local, so the search borrows one stretch of the words that differ, or any two of them.

use epochal_ledger::{PAGE_BYTES, Page};

/// The most tries for one pair of versions. That finds a rotten sector of 512 bytes among 200 newer words.
const MAX_TRIES: usize = 1 << 14;
const WORD_BYTES: usize = 8;

/// `own`, with the words at these offsets taken from `other`.
pub fn spliced(own: &Page, other: &Page, offsets: &[usize]) -> Page {
    let mut page = *own;
    offsets.iter().for_each(|&at| page[at..][..WORD_BYTES].copy_from_slice(&other[at..][..WORD_BYTES]));
    page
}

/// The sets of offsets at which `own` may have rotted, the likeliest first.
pub fn suspects(own: &Page, other: &Page) -> impl Iterator<Item = Vec<usize>> + use<> {
    let differs = |&at: &usize| own[at..][..WORD_BYTES] != other[at..][..WORD_BYTES];
    let offsets = Vec::from_iter((0..PAGE_BYTES).step_by(WORD_BYTES).filter(differs));
    let count = offsets.len();
    let ends = move |nearest| {
        (nearest..count).flat_map(move |apart| (apart..count).map(move |last| (last - apart, last)))
    };
    let choices = ends(0).map(|ends| (ends, true)).chain(ends(2).map(|ends| (ends, false)));
    choices.take(MAX_TRIES).map(move |((first, last), is_stretch)| {
        if is_stretch { offsets[first..=last].to_vec() } else { vec![offsets[first], offsets[last]] }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a page of zeros is found, if these bytes of it have rotted and the peer has changed so many of its last words.
    fn is_found(rotten: impl IntoIterator<Item = usize>, newer_words: usize) -> bool {
        let (mut own, mut other) = ([0; PAGE_BYTES], [0; PAGE_BYTES]);
        rotten.into_iter().for_each(|at| own[at] = 7);
        other[PAGE_BYTES - newer_words * WORD_BYTES..].fill(1);
        suspects(&own, &other).any(|offsets| spliced(&own, &other, &offsets) == [0; PAGE_BYTES])
    }

    #[test]
    fn a_burst_or_two_flips_are_mended_unless_the_peer_has_changed_the_same_word() {
        assert!(is_found([100], 400));
        assert!(is_found(512..1024, 200));
        assert!(is_found([8, 2000], 50));
        assert!(!is_found([PAGE_BYTES - 1], 1));
    }
}
