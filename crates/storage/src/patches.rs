//! Effects, regrouped by page, so that the file is visited in order and each page once.

use std::collections::BTreeMap;

use epochal_ledger::{Effects, PAGE_BYTES, PAGES_PER_CHUNK, Page, PageIndex};

const CHUNK_PAGES: u64 = PAGES_PER_CHUNK as u64;

/// A word's offset in its chunk, and its value.
type Word = (u32, [u8; 8]);

/// Words are only dealt out to their chunks as they come. One chunk's are few enough to sort quickly.
#[derive(Default)]
pub struct Patches {
    by_chunk: BTreeMap<u64, Vec<Word>>,
    bytes: usize,
}

/// What was written to one page, oldest first.
pub struct Patch {
    pub page: PageIndex,
    words: Vec<Word>,
}

impl Patches {
    /// Adds the next effects.
    pub fn add(&mut self, effects: &Effects) {
        self.add_where(effects, |_| true);
    }

    pub fn add_where(&mut self, effects: &Effects, is_wanted: impl Fn(PageIndex) -> bool) {
        for (page, offset, value) in effects.words().filter(|&(page, ..)| is_wanted(page)) {
            let words = self.by_chunk.entry(page.0 / CHUNK_PAGES).or_default();
            let room = words.capacity();
            words.push((((page.0 % CHUNK_PAGES) as usize * PAGE_BYTES + offset) as u32, value));
            self.bytes += (words.capacity() - room) * size_of::<Word>();
        }
    }

    /// About how much memory they take.
    pub fn bytes(&self) -> usize {
        self.bytes + self.by_chunk.len() * 2 * size_of::<(u64, Vec<Word>)>()
    }

    /// By ascending page.
    pub fn take(&mut self) -> impl Iterator<Item = Patch> + use<> {
        std::mem::take(self).by_chunk.into_iter().flat_map(|(chunk, mut words)| {
            let page_of = move |word: &Word| chunk * CHUNK_PAGES + u64::from(word.0) / PAGE_BYTES as u64;
            // The sort is stable, so later values are still applied later.
            words.sort_by_key(page_of);
            let patch = |words: &[Word]| Patch { page: PageIndex(page_of(&words[0])), words: words.to_vec() };
            words.chunk_by(|a, b| page_of(a) == page_of(b)).map(patch).collect::<Vec<_>>()
        })
    }
}

impl Patch {
    /// Says whether the page has changed.
    pub fn apply(&self, page: &mut Page) -> bool {
        let before = *page;
        for (offset, value) in &self.words {
            page[*offset as usize % PAGE_BYTES..][..value.len()].copy_from_slice(value);
        }
        *page != before
    }
}
