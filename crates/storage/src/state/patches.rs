//! Effects, regrouped by page, so that the file is visited in order and each page once.

use epochal_ledger::{CHUNK_BYTES, Effects, PAGE_BYTES, PAGES_PER_CHUNK, Page, PageIndex};
use rustc_hash::FxHashMap;

use crate::state::pages::PAGES_AT_ONCE;

const CHUNK_PAGES: u64 = PAGES_PER_CHUNK as u64;
/// Once a chunk has this many words, at least half are superseded by later ones, and are dropped.
const MAX_WORDS: usize = 2 * CHUNK_BYTES / 8;

/// A word's offset in its chunk, and its value.
type Word = (u32, [u8; 8]);

/// Effects that are waiting to be applied, bucketed by chunk. They are never sorted within a chunk.
#[derive(Default)]
pub struct Patches {
    by_chunk: FxHashMap<u64, Dealt>,
    bytes: usize,
}

/// What was written to one chunk, oldest first.
#[derive(Default)]
struct Dealt {
    words: Vec<Word>,
    /// A bit for each page.
    touched: [u64; PAGES_PER_CHUNK / 64],
}

/// What was written to enough neighbouring chunks that their pages are worth reading together.
#[derive(Default)]
pub struct Patch {
    /// The changed pages, ascending.
    pub pages: Vec<PageIndex>,
    chunks: Vec<Dealt>,
}

impl Dealt {
    fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.words.capacity() * size_of::<Word>()
    }

    fn is_touched(&self, nth: usize) -> bool {
        self.touched[nth / 64] >> (nth % 64) & 1 == 1
    }

    fn pages(&self) -> impl Iterator<Item = usize> {
        (0..PAGES_PER_CHUNK).filter(|&nth| self.is_touched(nth))
    }

    fn forget_overwritten(&mut self) {
        let mut seen = vec![false; CHUNK_BYTES / 8];
        self.words.reverse();
        self.words.retain(|(offset, _)| !std::mem::replace(&mut seen[*offset as usize / 8], true));
    }
}

impl Patches {
    /// Adds the next effects, but only for the pages that are wanted.
    pub fn add_where(&mut self, effects: &Effects, is_wanted: impl Fn(PageIndex) -> bool) {
        for (page, offset, value) in effects.words().filter(|&(page, ..)| is_wanted(page)) {
            let dealt = self.by_chunk.entry(page.0 / CHUNK_PAGES).or_insert_with(|| {
                self.bytes += 2 * size_of::<Dealt>();
                Dealt::default()
            });
            if dealt.words.len() == MAX_WORDS {
                dealt.forget_overwritten();
            }
            let (nth, room) = ((page.0 % CHUNK_PAGES) as usize, dealt.words.capacity());
            dealt.words.push(((nth * PAGE_BYTES + offset) as u32, value));
            self.bytes += (dealt.words.capacity() - room) * size_of::<Word>();
            dealt.touched[nth / 64] |= 1 << (nth % 64);
        }
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Forgets the higher half of the chunks, if there are two, and gives the first page that was forgotten.
    pub fn forget_upper_half(&mut self) -> Option<PageIndex> {
        let mut chunks = Vec::from_iter(self.by_chunk.keys().copied());
        let kept = Some(chunks.len() / 2).filter(|&kept| kept > 0)?;
        let first = *chunks.select_nth_unstable(kept).1;
        self.by_chunk.retain(|&chunk, _| chunk < first);
        self.bytes = self.by_chunk.values().map(Dealt::bytes).sum();
        Some(PageIndex(first * CHUNK_PAGES))
    }

    /// Takes all the patches out, by ascending page.
    pub fn take(&mut self) -> impl Iterator<Item = Patch> + use<> {
        let mut chunks = Vec::from_iter(std::mem::take(self).by_chunk);
        chunks.sort_unstable_by_key(|&(chunk, _)| chunk);
        let mut chunks = chunks.into_iter();
        std::iter::from_fn(move || {
            let mut patch = Patch::default();
            while patch.pages.len() < PAGES_AT_ONCE
                && let Some((chunk, dealt)) = chunks.next()
            {
                patch.pages.extend(dealt.pages().map(|nth| PageIndex(chunk * CHUNK_PAGES + nth as u64)));
                patch.chunks.push(dealt);
            }
            (!patch.pages.is_empty()).then_some(patch)
        })
    }
}

impl AsRef<[PageIndex]> for Patch {
    fn as_ref(&self) -> &[PageIndex] {
        &self.pages
    }
}

impl Patch {
    /// Applies the patch to the contents of [`Self::pages`], in that order.
    pub fn applied_to(&self, mut contents: Vec<Page>) -> Vec<Page> {
        let (mut places, mut next) = ([0; PAGES_PER_CHUNK], 0..);
        for dealt in &self.chunks {
            dealt.pages().zip(&mut next).for_each(|(nth, place)| places[nth] = place);
            for (offset, value) in &dealt.words {
                let (nth, offset) = (*offset as usize / PAGE_BYTES, *offset as usize % PAGE_BYTES);
                contents[places[nth]][offset..][..value.len()].copy_from_slice(value);
            }
        }
        contents
    }
}
