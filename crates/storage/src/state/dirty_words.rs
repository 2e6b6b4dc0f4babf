//! Changed words that the state file lacks.
//!
//! They are kept in the encoding of effects, in which an account's change takes about ten bytes. The fewer bytes a word
//! takes, the more of them can gather before a page must be rewritten. A *group* of neighbouring pages shares one
//! encoding, which is decoded whole to find a page's words, and made anew when words are added.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ops::Range;

use epochal_ledger::{Effects, PAGE_BYTES, PAGES_PER_CHUNK, PageIndex};
use epochal_protocol::Position;
use parking_lot::Mutex;

use crate::parallel;
use crate::state::latest::{Latest, keep_latest};
use crate::state::watermarks::{BANDS, band_of};

const CHUNK_PAGES: u64 = PAGES_PER_CHUNK as u64;
const GROUP_PAGES: u64 = 8;
const GROUPS_PER_CHUNK: usize = (CHUNK_PAGES / GROUP_PAGES) as usize;
/// Recovery decodes effects in batches of so many bytes, which take about three times that once decoded.
const BATCH_BYTES: usize = 32 << 20;
/// How many addresses a thread remembers as it decodes, so that it can drop most words that were overwritten.
const RECENT_WORDS: usize = 65_521;
/// Recovery gathers a band's words in a bucket for each stretch of so many bytes of the state. Even in the largest state the
/// buckets' ends then stay in the processor's caches, and so does one bucket while it is sorted.
const BUCKET_BYTES: u64 = 1 << 30;

/// A page, an offset in it, and the value there.
pub type Word = (PageIndex, usize, [u8; 8]);

/// A word's byte address in the state, and its value.
type Placed = (u64, [u8; 8]);
/// The groups of each chunk that has any dirty word.
type Band = BTreeMap<u64, Box<[Effects; GROUPS_PER_CHUNK]>>;
/// The words that recovery has found so far, for each band.
type Gathered = [Mutex<Latest<[u8; 8], BUCKET_BYTES>>; BANDS];

/// What one thread has decoded of a batch. It is used again for the next, which spares the allocator.
#[derive(Default)]
struct Share {
    /// For each band, the newest word first.
    bands: [Vec<Placed>; BANDS],
    recent: Vec<u64>,
}

/// The dirty words. Any thread may read them, but only the background lane changes them. Each band has its own lock, so
/// the page readers seldom wait.
#[derive(Default)]
pub struct DirtyWords([Mutex<Band>; BANDS]);

fn chunk_of(page: PageIndex) -> u64 {
    page.0 / CHUNK_PAGES
}

/// The place of a page's group in its chunk.
fn group_of(page: PageIndex) -> usize {
    (page.0 % CHUNK_PAGES / GROUP_PAGES) as usize
}

fn placed((page, offset, value): Word) -> Placed {
    (page.0 * PAGE_BYTES as u64 + offset as u64, value)
}

fn word(&(place, value): &Placed) -> Word {
    (PageIndex(place / PAGE_BYTES as u64), (place % PAGE_BYTES as u64) as usize, value)
}

fn words_of(groups: &[Effects; GROUPS_PER_CHUNK]) -> impl Iterator<Item = Word> {
    groups.iter().flat_map(Effects::words)
}

/// Adds the words of the next effects that the file `lacks`. The threads first share out the effects, and then the bands.
fn gather(
    batch: &[(Position, Effects)],
    lacks: &(impl Fn(PageIndex, Position) -> bool + Sync),
    threads: usize,
    (gathered, dealt): (&Gathered, &mut Vec<Share>),
) {
    let shares = batch.chunks(batch.len().div_ceil(threads.max(1)).max(1));
    dealt.resize_with(shares.len(), Share::default);
    let Ok(()) = parallel::for_each::<_, Infallible>(threads, shares.zip(&mut *dealt), |(share, dealt)| {
        let Share { bands, recent } = dealt;
        bands.iter_mut().for_each(Vec::clear);
        recent.clear();
        recent.resize(RECENT_WORDS, u64::MAX);
        for (until, effects) in share.iter().rev() {
            for word in effects.words() {
                let (place, value) = placed(word);
                if lacks(word.0, *until)
                    && std::mem::replace(&mut recent[place as usize % RECENT_WORDS], place) != place
                {
                    bands[band_of(word.0)].push((place, value));
                }
            }
        }
        Ok(())
    });
    let Ok(()) = parallel::for_each::<_, Infallible>(threads, 0..BANDS, |band| {
        let (mut latest, words) =
            (gathered[band].lock(), dealt.iter().flat_map(|share| share.bands[band].iter().rev()));
        words.for_each(|&(place, value)| latest.set(place, value));
        Ok(())
    });
}

impl DirtyWords {
    /// Makes dirty exactly the words that the file `lacks`. `read` must show its argument the effects in order, each with
    /// the position at which it ends.
    pub fn recall<R>(
        &self,
        lacks: impl Fn(PageIndex, Position) -> bool + Sync,
        threads: usize,
        read: impl FnOnce(&mut dyn FnMut(Position, &Effects)) -> R,
    ) -> R {
        self.clear();
        let read_batches = |send: &dyn Fn(Vec<(Position, Effects)>)| {
            let (mut batch, mut bytes) = (Vec::new(), 0);
            let outcome = read(&mut |until, effects| {
                batch.push((until, effects.clone()));
                bytes += effects.bytes();
                if bytes >= BATCH_BYTES {
                    bytes = 0;
                    send(std::mem::take(&mut batch));
                }
            });
            send(batch);
            outcome
        };
        // A group is encoded only once, when all its words are known.
        let (gathered, dealt) = (Gathered::default(), Mutex::default());
        let outcome = parallel::pipe(threads, read_batches, |batch| {
            gather(&batch, &lacks, threads, (&gathered, &mut dealt.lock()))
        });
        // Each thread takes a whole band, so none waits for another's lock.
        let Ok(()) = parallel::for_each::<_, Infallible>(threads, gathered.into_iter(), |band| {
            let mut words = Vec::new();
            for bucket in band.into_inner().into_buckets() {
                words.clear();
                words.extend(bucket.into_latest());
                self.set_ascending(&words);
            }
            Ok(())
        });
        outcome
    }

    /// Sets the words of some effects, oldest first. Says how many were clean before, and how many were not.
    pub fn add(&self, effects: impl Iterator<Item = Effects>) -> (usize, usize) {
        let mut words = Vec::new();
        effects.for_each(|effects| words.extend(effects.words().map(placed)));
        let all = words.len();
        let fresh = self.set(words);
        (fresh, all - fresh)
    }

    /// Sets words that could not be written.
    pub fn keep(&self, words: impl Iterator<Item = Word>) {
        self.set(words.map(placed).collect());
    }

    /// Sets words, of which later ones replace earlier ones. Says how many were clean before.
    fn set(&self, mut words: Vec<Placed>) -> usize {
        keep_latest(&mut words);
        self.set_ascending(&words)
    }

    fn set_ascending(&self, words: &[Placed]) -> usize {
        let (mut merged, mut fresh) = (Vec::new(), words.len());
        for new in words.chunk_by(|a, b| word(a).0.0 / GROUP_PAGES == word(b).0.0 / GROUP_PAGES) {
            let (page, ..) = word(&new[0]);
            let mut band = self.0[band_of(page)].lock();
            let group = &mut band.entry(chunk_of(page)).or_default()[group_of(page)];
            let mut new = new.iter().copied().peekable();
            merged.clear();
            for old in group.words().map(placed) {
                merged.extend(std::iter::from_fn(|| new.next_if(|new| new.0 < old.0)));
                let replacement = new.next_if(|new| new.0 == old.0);
                fresh -= usize::from(replacement.is_some());
                merged.push(replacement.unwrap_or(old));
            }
            merged.extend(new);
            *group = Effects::from_words(merged.iter().map(word));
        }
        fresh
    }

    /// Forgets the words of the chunk that holds this page, once they have been written.
    pub fn forget_chunk(&self, page: PageIndex) {
        self.0[band_of(page)].lock().remove(&chunk_of(page));
    }

    /// Forgets the words of a page, once a newer version of it has been written.
    pub fn forget_page(&self, page: PageIndex) {
        let mut band = self.0[band_of(page)].lock();
        let Some(groups) = band.get_mut(&chunk_of(page)) else { return };
        let group = &mut groups[group_of(page)];
        *group = Effects::from_words(group.words().filter(|word| word.0 != page));
        if groups.iter().all(Effects::is_empty) {
            band.remove(&chunk_of(page));
        }
    }

    /// Forgets every word.
    pub fn clear(&self) {
        self.0.iter().for_each(|band| band.lock().clear());
    }

    /// The dirty words of consecutive pages, ascending.
    pub fn in_pages(&self, pages: Range<PageIndex>) -> Vec<Word> {
        let mut found = Vec::new();
        for first in (pages.start.0 - pages.start.0 % GROUP_PAGES..pages.end.0).step_by(GROUP_PAGES as usize)
        {
            let first = PageIndex(first);
            if let Some(groups) = self.0[band_of(first)].lock().get(&chunk_of(first)) {
                let words = groups[group_of(first)].words().skip_while(|word| word.0 < pages.start);
                found.extend(words.take_while(|word| word.0 < pages.end));
            }
        }
        found
    }

    /// The words of the band's first chunk that has any and begins at `from` or later, ascending.
    pub fn next_chunk(&self, band: usize, from: PageIndex) -> Vec<Word> {
        let band = self.0[band].lock();
        let next = band.range(from.0.div_ceil(CHUNK_PAGES)..).next();
        next.map_or_else(Vec::new, |(_, groups)| words_of(groups).collect())
    }

    /// The highest page that has a dirty word, in a range of whole chunks.
    pub fn last_page(&self, among: Range<PageIndex>) -> Option<PageIndex> {
        let last = |band: &Mutex<Band>| {
            let band = band.lock();
            let (_, groups) = band.range(chunk_of(among.start)..chunk_of(among.end)).next_back()?;
            words_of(groups).last().map(|(page, ..)| page)
        };
        self.0.iter().filter_map(last).max()
    }

    /// Whether more than `pages` pages have dirty words.
    pub fn spans_more_than(&self, pages: usize) -> bool {
        let (mut seen, mut last) = (0, None);
        self.0.iter().any(|band| {
            band.lock().values().flat_map(|groups| words_of(groups)).any(|(page, ..)| {
                seen += usize::from(last.replace(page) != Some(page));
                seen > pages
            })
        })
    }
}
