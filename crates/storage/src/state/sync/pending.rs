//! The changed words that fetched chunks still lack, and the order in which those chunks are rewritten.
//!
//! Most of a busy log's words overwrite others that are still waiting, and only the last of those is kept.
//! When the words outgrow their budget, a cursor takes the chunks in turn. Under uniform traffic a chunk then has
//! twice the mean number of words when its turn comes, so each rewrite does as much good as the budget allows.

use std::collections::BTreeMap;
use std::ops::Bound;

use epochal_ledger::{ChunkIndex, Effects, PAGE_BYTES, PageIndex};
use epochal_protocol::Position;

use super::journal::HeldChunks;
use crate::state::dirty_words::Word;
use crate::state::latest::{keep_latest, push_latest};

/// A word's byte offset in its chunk, and its value.
type PackedWord = (u32, [u8; 8]);

/// What is known of each chunk that has been fetched or has words.
#[derive(Default)]
pub struct Pending {
    chunks: BTreeMap<ChunkIndex, Chunk>,
    words: usize,
    /// The chunk that was rewritten last.
    cursor: Option<ChunkIndex>,
    /// Every effect up to here has been added.
    dealt: Position,
    /// The changes of [`Chunk::held`] that the journal lacks.
    unrecorded: HeldChunks,
}

#[derive(Default)]
struct Chunk {
    /// Its pages hold every effect up to this position.
    held: Position,
    /// Those at the same offset are oldest first.
    words: Vec<PackedWord>,
}

impl Pending {
    /// How many chunks are known.
    pub fn chunks(&self) -> usize {
        self.chunks.len()
    }

    /// Notes that a chunk's pages have been written as of this position.
    pub fn set_held(&mut self, chunk: ChunkIndex, position: Position) {
        self.chunks.entry(chunk).or_default().held = position;
        self.unrecorded.push((chunk, position));
    }

    /// Takes what the journal must record once the pages have been synced.
    pub fn take_unrecorded(&mut self) -> HeldChunks {
        std::mem::take(&mut self.unrecorded)
    }

    /// Takes back what the journal recorded.
    pub fn restore(&mut self, held: HeldChunks) {
        held.into_iter().for_each(|(chunk, position)| self.chunks.entry(chunk).or_default().held = position);
    }

    /// Adds the next words, all from blocks that end at or before `until`, unless their chunk is that recent.
    pub fn add(&mut self, words: impl Iterator<Item = Word>, until: Position) {
        for (page, offset, value) in words {
            let index = ChunkIndex::of(page);
            let chunk = self.chunks.entry(index).or_default();
            if chunk.held < until {
                let offset = (page.0 - index.first_page().0) as usize * PAGE_BYTES + offset;
                self.words -= chunk.words.len();
                push_latest(&mut chunk.words, (offset as u32, value));
                self.words += chunk.words.len();
            }
        }
    }

    /// Notes that every effect up to this position has been added.
    pub fn dealt(&mut self, position: Position) {
        self.dealt = position;
    }

    /// If the words take more than `budget` bytes, takes those of the next chunk in turn, ascending. The caller must
    /// write them before it records anything.
    pub fn take_chunk_if_over(&mut self, budget: usize) -> Option<Vec<Word>> {
        if self.words * size_of::<PackedWord>() <= budget {
            return None;
        }
        let later = (self.cursor.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
        let mut in_turn = self.chunks.range(later).chain(&self.chunks);
        let (&index, _) = in_turn.find(|(_, chunk)| !chunk.words.is_empty())?;
        let chunk = self.chunks.get_mut(&index)?;
        let (words, held) = (std::mem::take(&mut chunk.words), chunk.held.max(self.dealt));
        self.words -= words.len();
        self.cursor = Some(index);
        self.set_held(index, held);
        Some(latest(index, words))
    }

    /// The last value of every word that waits, as one [`Effects`] for each chunk.
    pub fn into_effects(self) -> Vec<Effects> {
        let changed = self.chunks.into_iter().filter(|(_, chunk)| !chunk.words.is_empty());
        changed.map(|(index, chunk)| Effects::from_words(latest(index, chunk.words))).collect()
    }
}

/// The last value of each word, ascending.
fn latest(chunk: ChunkIndex, mut words: Vec<PackedWord>) -> Vec<Word> {
    keep_latest(&mut words);
    let unpack = |(offset, value): PackedWord| {
        let (nth, offset) = (offset as usize / PAGE_BYTES, offset as usize % PAGE_BYTES);
        (PageIndex(chunk.first_page().0 + nth as u64), offset, value)
    };
    words.into_iter().map(unpack).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_that_are_overwritten_again_and_again_cause_no_rewrite() {
        let block = |nth: u64| (0..100).map(move |page| (PageIndex(page), 8, nth.to_le_bytes()));
        let (mut pending, budget) = (Pending::default(), 300 * size_of::<PackedWord>());
        for nth in 1..=1000 {
            pending.add(block(nth), Position(nth));
            assert!(pending.take_chunk_if_over(budget).is_none(), "at block {nth}");
        }
        assert_eq!(pending.into_effects(), [Effects::from_words(block(1000))]);
    }
}
