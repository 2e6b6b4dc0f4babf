//! A read-only copy of the ledger without its accounts, for a thread that does not own the ledger.
//!
//! Whether a request can get an entry depends only on the registry and on the senders' keys, replay windows and tags.
//! The thread that admits and orders requests keeps those here, so it never waits for execution or for a disk.
//! Each executed block yields a [`DirectoryUpdate`], and the copy commits and rolls back as the ledger does.
//!
//! Members decide how many clients there are, so the records are held in a bounded cache. A question that needs
//! an uncached page has no answer. The page is noted, and its owner can [fetch](Directory::take_misses) it.

use std::collections::{BTreeMap, VecDeque};

use epochal_protocol::state_tree::Record;
use epochal_protocol::{KeyTag, LedgerHead, MemberId, Request, RequestId, Sender};
use rustc_hash::FxHashMap;

use crate::Snapshot;
use crate::eligibility::{self, Skip};
use crate::layout::Records;
use crate::replay_window::ReplayWindow;
use crate::state::{Damage, Page, PageIndex, RECORDS_PER_PAGE};
use crate::tag_answers::TagAnswers;
use crate::tags::{self, KeyQuota, TagAnswer};

/// The most pages that are being fetched at once.
const MAX_MISSES: usize = 64;

/// The registry and the senders' records, as committed and after each speculative block.
pub struct Directory {
    committed: Snapshot,
    pages: PageCache,
    tags: TagAnswers,
    /// Oldest first.
    speculative: VecDeque<DirectoryUpdate>,
    /// The records that have been looked for in those blocks since they last changed. A leader asks about each sender many times.
    found: FxHashMap<u64, Record>,
}

/// What one block changed outside the accounts.
pub struct DirectoryUpdate {
    pub(crate) snapshot: Snapshot,
    /// By ascending address.
    pub(crate) records: Vec<(u64, Record)>,
}

/// Committed pages, with first-in, first-out eviction.
struct PageCache {
    pages: FxHashMap<PageIndex, Box<Page>>,
    arrivals: VecDeque<PageIndex>,
    capacity: usize,
    /// For each page that was missed, the writes that have committed since. The page may arrive without them.
    awaited: FxHashMap<PageIndex, BTreeMap<u64, Record>>,
    /// The awaited pages that nobody has been asked for yet.
    misses: Vec<PageIndex>,
}

/// The records as they stand after some of the speculative blocks.
struct View<'a> {
    pages: &'a mut PageCache,
    tags: &'a mut TagAnswers,
    speculative: Option<(&'a VecDeque<DirectoryUpdate>, &'a mut FxHashMap<u64, Record>)>,
}

fn place(address: u64) -> usize {
    (address % RECORDS_PER_PAGE) as usize
}

impl DirectoryUpdate {
    fn record(&self, address: u64) -> Option<Record> {
        let found = self.records.binary_search_by_key(&address, |(written, _)| *written);
        found.ok().map(|at| self.records[at].1)
    }
}

impl PageCache {
    fn miss(&mut self, page: PageIndex) {
        if self.awaited.len() < MAX_MISSES && !self.awaited.contains_key(&page) {
            self.awaited.insert(page, BTreeMap::new());
            self.misses.push(page);
        }
    }

    fn read(&mut self, address: u64) -> Result<Record, Damage> {
        let page = PageIndex::of(address);
        if let Some(content) = self.pages.get(&page) {
            return Ok(content.as_chunks().0[place(address)]);
        }
        self.miss(page);
        Err(Damage::new(String::new()))
    }

    fn write(&mut self, address: u64, record: Record) {
        let page = PageIndex::of(address);
        if let Some(content) = self.pages.get_mut(&page) {
            content.as_chunks_mut().0[place(address)] = record;
            return;
        }
        // A sender that has just used a page will probably use it again.
        if self.pages.len() < self.capacity {
            self.miss(page);
        }
        if let Some(writes) = self.awaited.get_mut(&page) {
            writes.insert(address, record);
        }
    }

    fn insert(&mut self, page: PageIndex, mut content: Box<Page>) {
        for (address, record) in self.awaited.remove(&page).unwrap_or_default() {
            content.as_chunks_mut().0[place(address)] = record;
        }
        self.pages.insert(page, content);
        self.arrivals.push_back(page);
        if self.arrivals.len() > self.capacity
            && let Some(oldest) = self.arrivals.pop_front()
        {
            self.pages.remove(&oldest);
        }
    }
}

impl Records for View<'_> {
    /// An error means only that the page is not cached, and ends the question that was being answered.
    fn record(&mut self, address: u64) -> Result<Record, Damage> {
        let Some((speculative, found)) = &mut self.speculative else { return self.pages.read(address) };
        if let Some(record) = found.get(&address) {
            return Ok(*record);
        }
        let newest = speculative.iter().rev().find_map(|update| update.record(address));
        let record = newest.map_or_else(|| self.pages.read(address), Ok)?;
        found.insert(address, record);
        Ok(record)
    }

    fn recall_tag(&mut self, tag: (Sender, KeyTag), count: u64) -> Option<Result<bool, Damage>> {
        Some(self.tags.is_used(tag, count).ok_or_else(|| Damage::new(String::new())))
    }
}

/// Following the ledger.
impl Directory {
    /// An empty cache of at most `capacity` pages, at this committed snapshot.
    pub(crate) fn new(committed: Snapshot, capacity: usize) -> Self {
        let (pages, arrivals, awaited, misses) = Default::default();
        let pages = PageCache { pages, arrivals, capacity, awaited, misses };
        Self {
            committed,
            pages,
            tags: TagAnswers::default(),
            speculative: VecDeque::new(),
            found: FxHashMap::default(),
        }
    }

    /// The ledger has executed another block.
    pub fn push(&mut self, update: DirectoryUpdate) {
        self.found.clear();
        self.speculative.push_back(update);
    }

    /// Drops the newest speculative block.
    pub fn roll_back(&mut self) {
        self.found.clear();
        self.speculative.pop_back().expect("there is a block to roll back");
    }

    /// Makes the oldest speculative block final.
    pub fn commit(&mut self) {
        let update = self.speculative.pop_front().expect("there is a block to commit");
        self.committed = update.snapshot;
        for (address, record) in update.records {
            self.pages.write(address, record);
        }
    }

    /// Does what [`Ledger::adopt`](crate::Ledger::adopt) does.
    pub fn adopt(&mut self, ledger_head: LedgerHead) -> bool {
        self.speculative.is_empty() && self.committed.adopt(ledger_head)
    }

    /// The pages that have been missed since the last call. Each must be [supplied](Self::supply).
    pub fn take_misses(&mut self) -> Vec<PageIndex> {
        let mut misses = std::mem::take(&mut self.pages.misses);
        misses.sort_unstable();
        misses
    }

    /// Caches a page as it was committed at some position between its miss and the directory's own.
    pub fn supply(&mut self, page: PageIndex, content: Box<Page>) {
        self.pages.insert(page, content);
    }

    /// The tags that have been missed since the last call. Each must be [answered](Self::supply_tag).
    pub fn take_missed_tags(&mut self) -> Vec<(Sender, KeyTag)> {
        self.tags.take_misses()
    }

    /// Takes what [the ledger says](crate::Ledger::answer_tag) of a tag.
    pub fn supply_tag(&mut self, tag: (Sender, KeyTag), answer: TagAnswer) {
        self.tags.supply(tag, answer);
    }
}

/// Questions. They see the committed ledger, unless they say otherwise.
impl Directory {
    /// The committed tip and registry.
    pub fn committed(&self) -> &Snapshot {
        &self.committed
    }

    /// Whether the pages are cached that decide if the request would get an entry.
    pub fn can_judge(&mut self, request: &Request) -> bool {
        self.is_eligible(request).is_some()
    }

    /// Whether the request would get an entry, or `None` if a page must be fetched first.
    pub fn is_eligible(&mut self, request: &Request) -> Option<bool> {
        let Snapshot { tip, registry } = &self.committed;
        let mut view = View { pages: &mut self.pages, tags: &mut self.tags, speculative: None };
        Some(eligibility::judge(registry, &mut view, request, tip.ledger_head.time).ok()?.is_ok())
    }

    /// Why the request would get no entry in the open epoch, if it is known that it would not.
    pub fn why_skipped(&mut self, request: &Request) -> Option<Skip> {
        judge(
            &self.committed,
            &mut View { pages: &mut self.pages, tags: &mut self.tags, speculative: None },
            request,
        )
    }

    /// The tip and the registry after the speculative blocks.
    pub fn newest(&self) -> &Snapshot {
        self.speculative.back().map_or(&self.committed, |update| &update.snapshot)
    }

    /// Like [`Self::why_skipped`], but after the speculative blocks.
    pub fn why_skipped_speculatively(&mut self, request: &Request) -> Option<Skip> {
        let snapshot = self.speculative.back().map_or(&self.committed, |update| &update.snapshot);
        judge(
            snapshot,
            &mut View {
                pages: &mut self.pages,
                tags: &mut self.tags,
                speculative: Some((&self.speculative, &mut self.found)),
            },
            request,
        )
    }

    /// How much of its quota of idempotency keys a member has used, or `None` if a page must be fetched first.
    pub fn key_quota(&mut self, member: MemberId) -> Option<KeyQuota> {
        let mut view = View { pages: &mut self.pages, tags: &mut self.tags, speculative: None };
        self.committed.registry.member(member)?;
        tags::quota(&self.committed.registry, &mut view, Sender::Operator(member), Some(member)).ok()
    }

    /// Whether the request's sequence already has an entry, or `None` if a page must be fetched first.
    pub fn is_used(&mut self, id: RequestId) -> Option<bool> {
        let Some(slot) = self.committed.registry.window_of(id.sender) else { return Some(false) };
        let mut view = View { pages: &mut self.pages, tags: &mut self.tags, speculative: None };
        ReplayWindow::read(&view.record(slot).ok()?).is_used(id.sequence, &mut view).ok()
    }
}

fn judge(snapshot: &Snapshot, view: &mut View, request: &Request) -> Option<Skip> {
    eligibility::judge(&snapshot.registry, view, request, snapshot.tip.ledger_head.time).ok()?.err()
}

impl std::fmt::Debug for DirectoryUpdate {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_struct("DirectoryUpdate").field("records", &self.records.len()).finish_non_exhaustive()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::state::PAGE_BYTES;

    fn cache(capacity: usize) -> PageCache {
        let (pages, arrivals, awaited, misses) = Default::default();
        PageCache { pages, arrivals, capacity, awaited, misses }
    }

    fn read(pages: &mut PageCache, address: u64) -> Option<Record> {
        View { pages, tags: &mut TagAnswers::default(), speculative: None }.record(address).ok()
    }

    #[test]
    fn a_page_that_arrives_late_gains_the_writes_that_committed_meanwhile() {
        let mut pages = cache(1);
        assert_eq!(read(&mut pages, 5), None);
        pages.write(5, [7; 32]);
        pages.insert(PageIndex(0), Box::new([1; PAGE_BYTES]));
        assert_eq!([5, 6].map(|address| read(&mut pages, address)), [Some([7; 32]), Some([1; 32])]);
    }

    #[test]
    fn pages_and_misses_are_bounded_however_many_are_asked_for() {
        let mut pages = cache(3);
        (0..1000).for_each(|page| assert_eq!(read(&mut pages, page * RECORDS_PER_PAGE), None));
        let misses = std::mem::take(&mut pages.misses);
        assert_eq!(misses.len(), MAX_MISSES);
        misses.into_iter().for_each(|page| pages.insert(page, Box::new([0; PAGE_BYTES])));
        assert_eq!((pages.pages.len(), pages.awaited.len()), (3, 0));
    }
}
