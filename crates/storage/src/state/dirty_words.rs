//! Changed words that the state file lacks. A word takes 12 bytes here, and its page would take over 4,096.

use std::collections::BTreeMap;
use std::ops::Range;

use epochal_ledger::{Effects, PAGE_BYTES, PAGES_PER_CHUNK, PageIndex};
use epochal_protocol::Position;
use parking_lot::Mutex;

use crate::error::Result;
use crate::state::parallel;
use crate::state::write_back::Watermarks;

/// Chunks are assigned round-robin to this many bands, so that a band is an even share of a state of any size.
pub const BANDS: usize = 32;
const CHUNK_PAGES: u64 = PAGES_PER_CHUNK as u64;
/// Recovery deals effects to its threads once it has read this many bytes of them.
const DEALT_AT_ONCE_BYTES: usize = 8 << 20;
/// Recovery does not look for overwritten words in a chunk that has fewer than this.
const MIN_SETTLED_WORDS: usize = 4096;

/// A page, an offset in it, and the value there.
pub type Word = (PageIndex, usize, [u8; 8]);

/// A word's offset in its chunk, and its value.
type Placed = (u32, [u8; 8]);
/// The words of each chunk that has any, by ascending offset.
type Band = BTreeMap<u64, Vec<Placed>>;

/// The dirty words. Any thread may read them, but only the background lane changes them. Each band has its own lock, so
/// the page readers seldom wait.
#[derive(Default)]
pub struct DirtyWords([Mutex<Band>; BANDS]);

/// Collects many words at recovery, on several threads. Sorting them once is far quicker than inserting each in order.
pub struct DirtyWordsBuilder {
    marks: Watermarks,
    threads: usize,
    /// Effects that have yet to be dealt, each with the position at which it ends, and their size.
    undealt: Vec<(Position, Effects)>,
    undealt_bytes: usize,
    /// Unlike in [`DirtyWords`], a chunk's latest words are in the order in which they were written.
    bands: [Band; BANDS],
}

/// The band to which a page belongs.
pub fn band_of(page: PageIndex) -> usize {
    chunk_of(page) as usize % BANDS
}

fn chunk_of(page: PageIndex) -> u64 {
    page.0 / CHUNK_PAGES
}

fn placed((page, offset, value): Word) -> Placed {
    (((page.0 % CHUNK_PAGES) as usize * PAGE_BYTES + offset) as u32, value)
}

fn word(chunk: u64, &(offset, value): &Placed) -> Word {
    let (page, offset) = (offset as usize / PAGE_BYTES, offset as usize % PAGE_BYTES);
    (PageIndex(chunk * CHUNK_PAGES + page as u64), offset, value)
}

/// Where one page's words are among those of its chunk.
fn span_of(words: &[Placed], page: PageIndex) -> Range<usize> {
    let (first, _) = placed((page, 0, [0; 8]));
    let start = words.partition_point(|&(offset, _)| offset < first);
    start..start + words[start..].partition_point(|&(offset, _)| offset < first + PAGE_BYTES as u32)
}

/// Sorts words, and keeps the latest for each offset.
fn settle(words: &mut Vec<Placed>) {
    words.sort_by_key(|&(offset, _)| offset);
    words.dedup_by(|later, kept| (later.0 == kept.0).then(|| *kept = *later).is_some());
}

impl DirtyWordsBuilder {
    /// Collects the words that a file with these watermarks may lack.
    pub fn new(marks: Watermarks, threads: usize) -> Self {
        Self {
            marks,
            threads: threads.max(1),
            undealt: Vec::new(),
            undealt_bytes: 0,
            bands: Default::default(),
        }
    }

    /// Adds the next effects, which end at `until`.
    pub fn push(&mut self, until: Position, effects: &Effects) -> Result<()> {
        self.undealt_bytes += effects.bytes();
        self.undealt.push((until, effects.clone()));
        if self.undealt_bytes >= DEALT_AT_ONCE_BYTES { self.deal() } else { Ok(()) }
    }

    /// Each thread decodes all the effects, and keeps the words of its own bands.
    fn deal(&mut self) -> Result<()> {
        let (undealt, marks) = (std::mem::take(&mut self.undealt), self.marks);
        self.undealt_bytes = 0;
        let share = BANDS.div_ceil(self.threads);
        parallel::for_each(self.threads, self.bands.chunks_mut(share).enumerate(), |(nth, bands)| {
            for (until, effects) in &undealt {
                for word @ (page, ..) in effects.words() {
                    let own = band_of(page).checked_sub(nth * share).and_then(|band| bands.get_mut(band));
                    let Some(band) = own.filter(|_| marks.lacks(page, *until)) else { continue };
                    let words = band.entry(chunk_of(page)).or_default();
                    if words.len() == words.capacity() && words.len() >= MIN_SETTLED_WORDS {
                        // Overwritten words are dropped before more memory is taken.
                        settle(words);
                        words.reserve_exact(words.len());
                    }
                    words.push(placed(word));
                }
            }
            Ok(())
        })
    }

    /// Makes the latest value of each word dirty, in place of any words that were.
    pub fn finish(mut self, into: &DirtyWords) -> Result<()> {
        self.deal()?;
        parallel::for_each(self.threads, self.bands.into_iter().zip(&into.0), |(mut band, into)| {
            for words in band.values_mut() {
                settle(words);
                words.shrink_to_fit();
            }
            *into.lock() = band;
            Ok(())
        })
    }
}

impl DirtyWords {
    /// Sets a word, and says whether it was clean before.
    pub fn insert(&self, word: Word) -> bool {
        let mut band = self.0[band_of(word.0)].lock();
        let (words, (offset, value)) = (band.entry(chunk_of(word.0)).or_default(), placed(word));
        match words.binary_search_by_key(&offset, |&(offset, _)| offset) {
            Ok(found) => {
                words[found].1 = value;
                false
            }
            Err(place) => {
                if words.len() == words.capacity() {
                    // Doubling would leave a third of the memory unused.
                    words.reserve_exact(words.len() / 8 + 8);
                }
                words.insert(place, (offset, value));
                true
            }
        }
    }

    /// Forgets the words of the chunk that holds this page, once they have been written.
    pub fn forget_chunk(&self, page: PageIndex) {
        self.0[band_of(page)].lock().remove(&chunk_of(page));
    }

    /// Forgets the words of a page, once a newer version of it has been written.
    pub fn forget_page(&self, page: PageIndex) {
        let mut band = self.0[band_of(page)].lock();
        let Some(words) = band.get_mut(&chunk_of(page)) else { return };
        words.drain(span_of(words, page));
        if words.is_empty() {
            band.remove(&chunk_of(page));
        }
    }

    /// Forgets every word.
    pub fn clear(&self) {
        self.0.iter().for_each(|band| band.lock().clear());
    }

    /// Appends the dirty words of one page, ascending.
    pub fn copy_page(&self, page: PageIndex, into: &mut Vec<Word>) {
        if let Some(words) = self.0[band_of(page)].lock().get(&chunk_of(page)) {
            into.extend(words[span_of(words, page)].iter().map(|placed| word(chunk_of(page), placed)));
        }
    }

    /// The words of the band's first chunk that has any and begins at `from` or later, ascending.
    pub fn next_chunk(&self, band: usize, from: PageIndex) -> Vec<Word> {
        let band = self.0[band].lock();
        let Some((&chunk, words)) = band.range(from.0.div_ceil(CHUNK_PAGES)..).next() else {
            return Vec::new();
        };
        words.iter().map(|placed| word(chunk, placed)).collect()
    }

    /// The highest page that has a dirty word, in a range of whole chunks.
    pub fn last_page(&self, among: Range<PageIndex>) -> Option<PageIndex> {
        let last = |band: &Mutex<Band>| {
            let band = band.lock();
            let (&chunk, words) = band.range(chunk_of(among.start)..chunk_of(among.end)).next_back()?;
            Some(word(chunk, words.last()?).0)
        };
        self.0.iter().filter_map(last).max()
    }

    /// Whether more than `pages` pages have dirty words.
    pub fn spans_more_than(&self, pages: usize) -> bool {
        let same_page = |a: &Placed, b: &Placed| a.0 / PAGE_BYTES as u32 == b.0 / PAGE_BYTES as u32;
        let mut seen = 0;
        self.0.iter().any(|band| {
            band.lock().values().any(|words| {
                seen += words.chunk_by(same_page).count();
                seen > pages
            })
        })
    }
}
