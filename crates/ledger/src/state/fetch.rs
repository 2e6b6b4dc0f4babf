//! Reading and hashing pages on other threads, ahead of the block or the proof that needs them.
//!
//! A [`PageFetch`] needs nothing but the source, so the state goes on changing while it runs. What it brings may
//! therefore be stale, or torn by a flush. Each page's hash is compared with the tree's at the moment when it
//! enters the cache, and one that differs is read again, on the state's own thread.

use std::sync::Arc;

use epochal_protocol::state_tree::FIRST_ACCOUNT;

use super::State;
use super::arena::{Reserve, Segment};
use super::cache::Cache;
use super::changes::Changes;
use super::fetched::FetchedPages;
use super::page::{Damage, PAGE_BYTES, Page, PageIndex, PageSource};

/// Pages in one fetch: enough to keep a disk busy, and few enough that a block's are shared among threads.
const FETCH_PAGES: usize = 128;
/// Pages in one step of filling the cache, which are mostly one read.
const WARMING_PAGES: usize = 256;

/// A read of some pages, which any thread can [run](Self::run).
pub struct PageFetch {
    source: Arc<dyn PageSource>,
    pages: Vec<PageIndex>,
    /// For each page that is delta-only, its place in `pages` and its delta.
    deltas: Vec<(usize, Changes)>,
    /// Whether it also brings memory for the cache to grow into.
    brings_segment: bool,
}

/// Memory for the cache of a state that is still being synced. Its first touch is over half the cost of filling a cache. A sync has
/// time to spare for that, and the replay that follows has none, since the log goes on.
#[derive(Default)]
pub struct CacheMemory {
    reserve: Reserve,
    pages: usize,
}

impl CacheMemory {
    /// Touches the memory for so many more pages, as far as a cache of this size would be filled with them.
    pub fn add_pages(&mut self, pages: usize, cache_bytes: usize) {
        self.pages = (self.pages + pages).min(Cache::new(cache_bytes).roomy());
        self.reserve.fill(self.pages * Cache::BYTES_PER_PAGE);
    }
}

impl PageFetch {
    /// How many pages it reads.
    pub fn pages(&self) -> usize {
        self.pages.len()
    }

    /// Reads and hashes the pages. A failed read brings none, and the state meets the failure when it reads them itself.
    pub fn run(self) -> FetchedPages {
        let mut fetched = self.read().unwrap_or_default();
        fetched.segment = self.brings_segment.then(Segment::touched);
        fetched
    }

    pub(super) fn read(&self) -> Result<FetchedPages, Damage> {
        let mut contents = vec![[0; PAGE_BYTES]; self.pages.len()];
        self.source.read_many(&self.pages, &mut contents)?;
        for (at, changes) in &self.deltas {
            changes.apply(&mut contents[*at]);
        }
        Ok(FetchedPages::hash(self.pages.clone(), &contents))
    }
}

impl State {
    /// Whether the cache seems to hold every page, so that looking for missing ones would be a waste of time.
    pub fn is_resident(&self) -> bool {
        self.cache.len() as u64 >= self.size.pages
    }

    /// A page's content, if the cache holds it whole.
    pub(crate) fn cached(&self, page: PageIndex) -> Option<&Page> {
        Some(self.cache.page(self.cache.peek(page)?))
    }

    /// How many fetched pages may wait outside the cache until they are used.
    pub fn room_for_fetches(&self) -> usize {
        (self.cache.capacity() / 8).max(FETCH_PAGES)
    }

    /// The fetches that would bring the uncached pages of these records, or as many as there is room for.
    pub fn plan_fetches(&self, addresses: impl IntoIterator<Item = u64>) -> Vec<PageFetch> {
        let pages = addresses.into_iter().filter(|&address| address < 2 * FIRST_ACCOUNT).map(PageIndex::of);
        let mut missing: Vec<_> = pages.filter(|&page| self.cache.peek(page).is_none()).collect();
        missing.truncate(self.room_for_fetches());
        missing.sort_unstable();
        missing.dedup();
        missing.chunks(FETCH_PAGES).map(|pages| self.fetch_of(pages)).collect()
    }

    /// Plans one step in filling the cache's free room: the fetch of some pages from `from` on, and where to continue.
    /// Gives `None` when there is nothing more to load. Sequential reads cost a fraction of what the same pages would
    /// cost later as misses, with clients waiting.
    pub fn plan_warming(&mut self, from: PageIndex) -> Option<(PageFetch, PageIndex)> {
        let pages: Vec<_> =
            self.merkle.lock().tree.occupied(from).take(self.free_room().min(WARMING_PAGES)).collect();
        let next = PageIndex(pages.last()?.0 + 1);
        let missing: Vec<_> = pages.into_iter().filter(|&page| self.cache.peek(page).is_none()).collect();
        let to_come = self.free_room().min((self.size.pages as usize).saturating_sub(self.cache.len()));
        let brings_segment = self.cache.reserve.order(to_come * Cache::BYTES_PER_PAGE);
        Some((PageFetch { brings_segment, ..self.fetch_of(&missing) }, next))
    }

    /// Has the cache grow into this memory before any other.
    pub fn take_memory(&mut self, memory: CacheMemory) {
        self.cache.reserve.absorb(memory.reserve);
    }

    /// Caches the pages of such a step, as far as there is still free room.
    pub fn warm(&mut self, mut fetched: FetchedPages) -> Result<(), Damage> {
        if let Some(segment) = fetched.segment.take() {
            self.cache.reserve.deliver(segment);
        }
        let missing = fetched.iter().map(|(page, ..)| page).filter(|&page| self.cache.peek(page).is_none());
        let missing: Vec<_> = missing.take(self.free_room()).collect();
        self.offer([fetched]);
        self.load(&missing)
    }

    fn free_room(&self) -> usize {
        self.cache.roomy().saturating_sub(self.cache.len())
    }

    /// Offers pages that are about to be used. They wait outside the cache, which could evict them too soon, and
    /// take the place of any that were offered before.
    pub fn offer(&mut self, fetched: impl IntoIterator<Item = FetchedPages>) {
        self.offered.replace(fetched);
    }

    pub(super) fn fetch_of(&self, pages: &[PageIndex]) -> PageFetch {
        let delta = |(at, &page)| Some((at, self.cache.changes(page)?.clone()));
        let deltas = pages.iter().enumerate().filter_map(delta).collect();
        PageFetch { source: self.source.clone(), pages: pages.to_vec(), deltas, brings_segment: false }
    }
}

impl std::fmt::Debug for PageFetch {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_tuple("PageFetch").field(&self.pages.len()).finish()
    }
}
